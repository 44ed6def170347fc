/** @import { ChainEvent, Filter } from "../messages.js" */

/** @typedef {{ name: string, description: string, date: string, exclusions: string[], filter: Filter }} Policy */

/** @typedef {{ symbol: string, decimals: number }} Token */
/** @typedef {{ label: string, dataWord: number, assetSlot: number, fixedToken?: Token }} AmountField */
/** @typedef {{ name: string, topicCount: number, dataLength: number, amounts?: AmountField[] }} Layout */

/** The slot of the first data word. The slots below it are topics. */
const firstDataSlot = 4;

/** @type {{ policies: Policy[], events: Record<string, Layout>, tokens: Record<string, Token>, explorerUrls: Record<string, string> }} */
const catalog = await (await fetch(new URL("catalog.json", import.meta.url))).json();

/** The built-in policies of the registry's chain. */
export const { policies } = catalog;

/** The events of the built-in policies that do not count against a wallet. @type {Record<string, string | undefined>} */
export const activityNames = { borrows: "borrow", repayments: "repayment" };

/** Returns each term as its contract, topic 0 and slot, joined by spaces. @param {Filter} filter */
export function listTerms({ clauses }) {
  return clauses.flatMap(({ contracts, topic0s, slots }) =>
    contracts.flatMap((contract) =>
      topic0s.flatMap((topic0) => (slots.length > 0 ? slots : [""]).map((slot) => `${contract} ${topic0} ${slot}`)),
    ),
  );
}

/** @param {Filter} filter @param {ChainEvent} event */
export function hasEventType(filter, { contract, topics }) {
  return filter.clauses.some(({ contracts, topic0s }) => contracts.includes(contract) && topic0s.includes(topics[0]));
}

/** @param {Filter} filter */
export function nameFilter(filter) {
  const clauses = JSON.stringify(filter.clauses);
  const termCount = listTerms(filter).length;
  return (
    policies.findLast((policy) => JSON.stringify(policy.filter.clauses) === clauses)?.name ??
    `${termCount} event ${termCount === 1 ? "type" : "types"}`
  );
}

/** @param {ChainEvent} event */
export function nameEvent(event) {
  const topic0 = event.topics?.[0];
  const name = catalog.events[`${event.contract} ${topic0}`]?.name ?? `${topic0?.slice(0, 10)}…`;
  return name + describeMark(name, event);
}

/** Returns the suffix for the event's EventMark, as policy/marks.go defines it. @param {string} name @param {ChainEvent} event */
function describeMark(name, { topics, dataPrefix }) {
  if (name === "Compound v2 RepayBorrow" && dataPrefix.slice(2, 66) !== dataPrefix.slice(66, 130))
    return " (paid by a liquidator or another account)";
  return name === "crvUSD Liquidate" && topics[1] === topics[2] ? " (closed by the borrower)" : "";
}

/** Returns the amounts of an event of a built-in protocol, as policy/amounts.go formats them. @param {ChainEvent} event */
export function formatAmounts({ contract, topics, dataLength, dataPrefix }) {
  const layout = catalog.events[`${contract} ${topics[0]}`];
  if (layout?.topicCount !== topics.length || layout.dataLength !== dataLength) return undefined;
  /** @param {number} index */
  const getDataWord = (index) => dataPrefix.slice(2 + 64 * index, 66 + 64 * index);
  const texts = layout.amounts?.map(({ label, dataWord, assetSlot, fixedToken }) => {
    const assetWord = assetSlot >= firstDataSlot ? getDataWord(assetSlot - firstDataSlot) : topics[assetSlot];
    const asset = assetSlot ? `0x${assetWord.slice(-40)}` : "";
    const [value, token] = [String(BigInt(`0x${getDataWord(dataWord)}`)), fixedToken ?? catalog.tokens[asset]];
    if (!token) return `${label} ${value} base units${BigInt(asset) ? ` of ${asset}` : ""}`;
    const digits = value.padStart(token.decimals + 1, "0");
    const number = `${digits.slice(0, -token.decimals)}.${digits.slice(-token.decimals)}`.replace(/\.?0*$/, "");
    return `${label} ${number} ${token.symbol}`;
  });
  return texts?.join(", ");
}

/** Returns the page of a block in the chain's public explorer, if there is one. @param {string} chainId @param {string} height */
export function getBlockUrl(chainId, height) {
  return catalog.explorerUrls[chainId] && `${catalog.explorerUrls[chainId]}/block/${height}`;
}
