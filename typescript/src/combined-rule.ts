// The rule that combines the verdicts of several chains, as in the Go package verdictrank.
import { create } from "@bufbuild/protobuf";
import {
  type CombinedVerdict,
  type Policy,
  VerdictKind,
  type VerdictPart,
  VerdictPartSchema,
  VerdictReason,
} from "./generated/bcr/v1/verdict_pb.js";
import { defaultMaxLagMs } from "./policy.js";

/** After this long without an answer about one wallet, or without a confirmation of a stream, a chain is unavailable. */
export const partTimeoutMs = 5000;

const kindsFromWorst = [VerdictKind.EVENTS_FOUND, VerdictKind.UNKNOWN, VerdictKind.PENDING, VerdictKind.CLEAN];

/** What a lender requires on one chain. */
export interface RequiredChain {
  chain: string;
  registryId: string;
  policy: Policy;
}

/** Returns the worst of kinds and its first index. An absent or unlisted kind counts as UNKNOWN, and so does an empty list. */
export function selectWorst(kinds: readonly (VerdictKind | undefined)[]): { kind: VerdictKind; index: number } {
  const known = kinds.map((kind) => (kind !== undefined && kindsFromWorst.includes(kind) ? kind : VerdictKind.UNKNOWN));
  const kind = kindsFromWorst.find((candidate) => known.includes(candidate)) ?? VerdictKind.UNKNOWN;
  return { kind, index: known.indexOf(kind) };
}

export function combineParts(wallet: string, parts: VerdictPart[]): CombinedVerdict {
  const { kind, index } = selectWorst(parts.map(({ verdict }) => verdict?.kind));
  const combined = { $typeName: "bcr.v1.CombinedVerdict", wallet, kind, parts } as const;
  if (kind !== VerdictKind.CLEAN) {
    const reason = parts[index]?.verdict?.reason ?? VerdictReason.UNSPECIFIED;
    return { ...combined, chain: parts[index]?.chain ?? "", reason, sweptTimestamp: 0n };
  }
  const timestamps = parts.map(({ verdict }) => verdict?.sweptTimestamp ?? 0n);
  const sweptTimestamp = timestamps.reduce((oldest, timestamp) => (timestamp < oldest ? timestamp : oldest));
  return { ...combined, chain: "", reason: VerdictReason.UNSPECIFIED, sweptTimestamp };
}

export function createUnavailablePart(
  { chain, registryId }: RequiredChain,
  failure: Error,
  wallet = "",
  chainId = 0n,
): VerdictPart {
  const remedy = `the registry of the chain ${chain} gave no verdict: ${failure.message.slice(0, 400)}`;
  const verdict = { wallet, chainId, kind: VerdictKind.UNKNOWN, reason: VerdictReason.CHAIN_UNAVAILABLE, remedy };
  return create(VerdictPartSchema, { chain, registryId, verdict });
}

/** Returns Infinity for a policy without a tail. */
export function getMaxLagMs(policy: Policy): number {
  return policy.maxLagOff || policy.target?.case === "throughHeight" ? Infinity : Number(policy.maxLagMs || defaultMaxLagMs);
}
