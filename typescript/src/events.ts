// Explains the events of the built-in protocols, from the table that the Go package policy generates.
import { formatUnits, getAddress } from "viem";
import { EventMark } from "./generated/bcr/v1/registry_pb.js";
import type { Event } from "./generated/bcr/v1/types_pb.js";
import { eventTable } from "./generated/catalog.js";

/** The slot of the first data word. The slots below it are topics. */
const firstDataSlot = 4;

/** A quantity that an event states. */
export interface Amount {
  /** A verb such as "repaid" or "seized". */
  label: string;
  /** In the asset's base units. */
  value: bigint;
  /** Absent if the event does not name it. */
  asset?: string;
  /** Absent unless the asset is known. */
  token?: { symbol: string; decimals: number };
}

function findLayout({ contract, topics }: Event) {
  return eventTable.events[`${contract} ${topics[0]}`];
}

/** Returns a name such as "Aave v2 LiquidationCall" for an event of a built-in protocol. */
export function getEventName(event: Event): string | undefined {
  return findLayout(event)?.name;
}

/** Returns the mark that GetHistory gives event, for an event from elsewhere. */
export function getEventMark(event: Event): EventMark {
  const { topics, dataPrefix } = event;
  const name = getEventName(event);
  if (name === "Compound v2 RepayBorrow" && dataPrefix.slice(2, 66) !== dataPrefix.slice(66, 130))
    return EventMark.THIRD_PARTY_PAYMENT;
  return name === "crvUSD Liquidate" && topics[1] === topics[2] ? EventMark.SELF_LIQUIDATION : EventMark.UNSPECIFIED;
}

/** Returns no amounts for an event of another protocol, or one without the expected layout. */
export function decodeAmounts(event: Event): Amount[] {
  const layout = findLayout(event);
  if (layout?.topicCount !== event.topics.length || layout.dataLength !== event.dataLength) return [];
  const getDataWord = (index: number) => event.dataPrefix.slice(2 + 64 * index, 66 + 64 * index);
  return (layout.amounts ?? []).map(({ label, dataWord, assetSlot, fixedToken }) => {
    const assetWord = assetSlot >= firstDataSlot ? getDataWord(assetSlot - firstDataSlot) : event.topics[assetSlot];
    const address = `0x${assetWord.slice(-40)}`;
    const asset = assetSlot && BigInt(address) ? address : undefined;
    return { label, value: BigInt(`0x${getDataWord(dataWord)}`), asset, token: fixedToken ?? eventTable.tokens[asset ?? ""] };
  });
}

/** Returns the text of the CLI, such as "repaid 1250.5 USDC". */
export function formatEventAmount({ label, value, asset, token }: Amount): string {
  if (token) return `${label} ${formatUnits(value, token.decimals)} ${token.symbol}`;
  return `${label} ${value} base units${asset ? ` of ${getAddress(asset)}` : ""}`;
}

/** Returns the page of a block in the chain's public explorer, if the chain has built-in policies. */
export function getBlockUrl(chainId: bigint, height: bigint): string | undefined {
  const explorerUrl = eventTable.explorerUrls[String(chainId)];
  return explorerUrl && `${explorerUrl}/block/${height}`;
}
