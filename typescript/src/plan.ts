// Asks the registry which claims a wallet needs, and checks what the untrusted source returns for them.
import { create } from "@bufbuild/protobuf";
import type { CallOptions, Client as ServiceClient } from "@connectrpc/connect";
import type { Client } from "./client.js";
import { RegistryError, requireField } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { type PlanClaimsResponse, type PlannedRange, Renewal } from "./generated/bcr/v1/registry_pb.js";
import type { SourceService } from "./generated/bcr/v1/source_pb.js";
import { type Authorization, type Limits, type Scope, ScopeSchema } from "./generated/bcr/v1/types_pb.js";
import type { Policy } from "./generated/bcr/v1/verdict_pb.js";
import { decodeMembers, type Members, maxMemberCount } from "./members.js";
import { defaultMaxAgeMs, encodeFilter, hashFilter } from "./policy.js";
import { describeOmission, type EventPosition } from "./proven-events.js";

/** A claim locks the registry's min_bond for each so many bytes of its members and filter. */
const bytesPerMinBond = 4096;
const maxUint64 = 2n ** 64n - 1n;

export type Source = ServiceClient<typeof SourceService> & {
  /** A client of each single URL. A plan tries them in turn if a response fails its checks. */
  fallbacks?: readonly Source[];
};

export interface ClaimTerms {
  wallet: string;
  policy: Policy;
  /** Of each claim. It is raised to the minimum of the policy and of the registry, which grows with the claim's size. */
  bond: bigint;
  windowMs: bigint;
}

/** The bond and window that existing claims and series need. They exclude the registry's minimums, which apply only to new claims. */
export type CoverageMinimums = Pick<Policy, "minBond" | "minWindowMs">;

/** A claim that is ready to sign. Sealing it discloses members.events, and a refutation costs the whole bond. */
export interface PreparedClaim {
  scope: Scope;
  bond: bigint;
  members: Members;
  provenMembers: Uint8Array;
  /** Of the latest checkpoint when the members were counted. A later unfreeze invalidates the claim. */
  attestorEpoch: bigint;
  /** A restore invalidates the claim too, because it can reuse an attestor epoch for other blocks. */
  registryEpoch: bigint;
}

/** What to show a borrower before signing. */
export interface ClaimPlan {
  terms: ClaimTerms;
  /** The default is the bond and window of terms. */
  coverageMinimums?: CoverageMinimums;
  /** Empty if the wallet needs no new claim. */
  claims: PreparedClaim[];
  totalBond: bigint;
  availableBalance: bigint;
}

export type ClaimRequest = Partial<ClaimTerms> & { policy: Policy };

/** Returns the registry's plan for a request of account. */
export function requestPlan(
  client: Client,
  account: string,
  { wallet = account, policy, bond = 0n, windowMs = 0n }: ClaimRequest,
  options?: CallOptions,
): Promise<PlanClaimsResponse> {
  checkUint64("bond", bond, Reason.BOND_OUT_OF_RANGE);
  checkUint64("windowMs", windowMs, Reason.WINDOW_OUT_OF_RANGE);
  const request = { wallet, account, policy, bond: getMaximum(bond, policy.minBond), windowMs, renewal: Renewal.WHEN_DUE };
  return client.registry.planClaims(request, options);
}

function checkUint64(name: string, value: bigint, reason: Reason): void {
  if (value < 0n || value > maxUint64) throw new RegistryError(reason, `${name} is ${value}; expected 0 to ${maxUint64}`);
}

export function resolveTerms(wallet: string, { policy, bond = 0n, windowMs }: ClaimRequest, limits: Limits): ClaimTerms {
  const minWindowMs = getMaximum(limits.minWindowMs, policy.minWindowMs);
  windowMs ??= minWindowMs;
  if (windowMs < minWindowMs || windowMs > limits.maxWindowMs) {
    throw new RegistryError(
      Reason.WINDOW_OUT_OF_RANGE,
      `windowMs is ${windowMs}; expected ${minWindowMs} to ${limits.maxWindowMs}`,
    );
  }
  return { wallet, policy, bond: getMaximum(bond, policy.minBond, limits.minBond), windowMs };
}

export function resolveCoverageMinimums({ policy, bond, windowMs }: ClaimRequest): CoverageMinimums {
  return { minBond: getMaximum(bond ?? 0n, policy.minBond), minWindowMs: windowMs ?? policy.minWindowMs };
}

export function getCoverageMinimums({ terms, coverageMinimums }: ClaimPlan): CoverageMinimums {
  return coverageMinimums ?? resolveCoverageMinimums(terms);
}

/** Returns 0 for coverage through a fixed height, which has no maximum age. */
export function getMaxAgeMs({ target, maxAgeMs }: Policy): bigint {
  return target.case === "throughHeight" ? 0n : maxAgeMs || defaultMaxAgeMs;
}

/**
 * Returns the first range of scope that needs a claim, if scope is still worth a bond of account. It is not if it has only blocks
 * that are newer than an open claim of that account, which another device has made from an earlier plan.
 */
export async function findUnclaimedRange(
  client: Client,
  query: { account: string; scope: Scope; coverageMinimums: CoverageMinimums; maxAgeMs: bigint; listsRequiredMembers?: boolean },
  options?: CallOptions,
): Promise<PlannedRange | undefined> {
  const { account, scope, coverageMinimums, maxAgeMs, listsRequiredMembers } = query;
  const { ranges } = await client.registry.planClaims(
    {
      wallet: scope.subject,
      account,
      // Without a target, a maxAgeMs of 0 would stand for the default.
      policy: { filter: scope.filter, firstHeight: scope.fromHeight, maxAgeMs, target: { case: "throughTimestamp", value: 0n } },
      bond: coverageMinimums.minBond,
      windowMs: coverageMinimums.minWindowMs,
      throughHeight: scope.throughHeight,
      renewal: Renewal.AFTER_SETTLEMENT,
      listsRequiredMembers,
    },
    options,
  );
  return ranges[0]?.minMemberCount === 0 ? ranges[0] : undefined;
}

/** Returns the first result of prepare for source or one of its fallbacks, or throws the error of source. */
export async function prepareWithFallbacks(
  source: Source,
  prepare: (source: Source) => Promise<PreparedClaim[]>,
): Promise<PreparedClaim[]> {
  let firstFailure: RegistryError | undefined;
  for (const candidate of [source, ...(source.fallbacks ?? [])]) {
    try {
      return await prepare(candidate);
    } catch (error) {
      if (!(error instanceof RegistryError)) throw error;
      firstFailure ??= error;
      // A retryable failure follows the transport's own failover, and WRONG_SOURCE its check of the URLs.
      if (firstFailure.retryable || firstFailure.reason === Reason.WRONG_SOURCE) break;
    }
  }
  throw firstFailure;
}

/** Prepares claims that cover the ranges of plan. The source chooses only the members and where a range is split. */
export async function prepareClaims(
  source: Source,
  authorization: Authorization,
  terms: ClaimTerms,
  { ranges, context }: PlanClaimsResponse,
  options?: CallOptions,
): Promise<PreparedClaim[]> {
  const { sourceId, checkpointEpoch, registryEpoch, limits } = requireField(context, "context");
  const { minBond } = requireField(limits, "limits");
  const encoded = encodeFilter(terms.policy.filter);
  const claims: PreparedClaim[] = [];
  for (const { throughHeight, ...range } of ranges) {
    for (let fromHeight = range.fromHeight; fromHeight <= throughHeight;) {
      const scope = create(ScopeSchema, { sourceId, fromHeight, throughHeight, subject: terms.wallet, filter: { encoded } });
      const draft = { authorization, scope, bond: terms.bond, windowMs: terms.windowMs };
      const { claim, provenMembers } = await source.prepareClaim({ claim: draft, omitTypedData: true }, options);
      const returned = requireField(claim?.scope, "claim.scope");
      checkReturnedScope(returned, scope);
      scope.throughHeight = returned.throughHeight;
      const members = decodeMembers(provenMembers);
      const previous = fromHeight > range.fromHeight ? claims.at(-1) : undefined;
      if (!previous && members.events.length < range.minMemberCount) return claims;
      if (previous && previous.members.events.length + members.events.length <= maxMemberCount) {
        throw createSourceError(`split the range at height ${fromHeight} without need, which would lock another bond`);
      }
      const bond = getMaximum(terms.bond, minBond * BigInt(Math.floor((encoded.length + members.packedSize) / bytesPerMinBond)));
      claims.push({ scope, bond, members, provenMembers, attestorEpoch: checkpointEpoch, registryEpoch });
      fromHeight = scope.throughHeight + 1n;
    }
  }
  return claims;
}

function checkReturnedScope(returned: Scope, requested: Scope): void {
  if (hashFilter(returned.filter) !== hashFilter(requested.filter)) {
    throw createSourceError("returned a filter other than the policy's");
  }
  if (returned.subject.toLowerCase() !== requested.subject.toLowerCase()) {
    throw createSourceError(`returned a claim about "${returned.subject}" instead of ${requested.subject}`);
  }
  const { fromHeight, throughHeight } = returned;
  if (fromHeight !== requested.fromHeight || throughHeight < fromHeight || throughHeight > requested.throughHeight) {
    throw createSourceError(`returned heights ${fromHeight} to ${throughHeight}, which were not requested`);
  }
}

/** Throws MEMBERS_MISMATCH if findOmittedPosition has found one. */
export function refuseOmission(omitted: EventPosition | undefined): void {
  if (omitted) throw createSourceError(describeOmission(omitted));
}

function createSourceError(fault: string): RegistryError {
  return new RegistryError(Reason.MEMBERS_MISMATCH, `the source ${fault}, so the claim was not submitted: use another source`);
}

function getMaximum(...values: bigint[]): bigint {
  return values.reduce((maximum, value) => (value > maximum ? value : maximum));
}
