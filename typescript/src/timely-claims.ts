// Selects the open claims of an account that a new claim must not replace.
import type { CallOptions } from "@connectrpc/connect";
import type { Client } from "./client.js";
import { requireField } from "./errors.js";
import { ClaimStatus, type SealedClaim } from "./generated/bcr/v1/decisions_pb.js";
import type { GetRegistryResponse } from "./generated/bcr/v1/registry_pb.js";
import type { Policy } from "./generated/bcr/v1/verdict_pb.js";
import { defaultMaxAgeMs } from "./policy.js";
import { buildScopePolicy } from "./proven-events.js";

/** A new claim of account. It may replace an open claim that has a longer window and becomes final too late for maxAgeMs. */
export interface Replacement {
  account: string;
  windowMs: bigint;
  /** 0 replaces no claim. */
  maxAgeMs: bigint;
  /** If set, no claim with this sequence or a later one is replaced. */
  firstUnseenSequence?: bigint;
}

/** Returns 0 for coverage through a fixed height, which has no maximum age. */
export function getMaxAgeMs({ target, maxAgeMs }: Policy): bigint {
  return target.case === "throughHeight" ? 0n : maxAgeMs || defaultMaxAgeMs;
}

/** Returns the open claims of account on wallet that the new claim may not replace. */
export async function listTimelyClaims(
  client: Client,
  state: GetRegistryResponse,
  wallet: string,
  { account, windowMs, maxAgeMs, firstUnseenSequence }: Replacement,
  options?: CallOptions,
): Promise<SealedClaim[]> {
  const checkTimely = async ({ claim, sequence }: SealedClaim) => {
    if (!claim || claim.windowMs <= windowMs || (firstUnseenSequence !== undefined && sequence >= firstUnseenSequence))
      return true;
    const policy = { ...buildScopePolicy(state, requireField(claim.scope, "scope")), minBond: claim.bond, minWindowMs: windowMs };
    return (await client.registry.getGaps({ wallet, account, policy, maxAgeMs }, options)).ranges.length === 0;
  };
  const openClaims = await client.listClaims({ subject: wallet, account, status: ClaimStatus.OPEN }, options);
  const isTimely = await Promise.all(openClaims.map(checkTimely));
  return openClaims.filter((_, index) => isTimely[index]);
}
