// Decides which claims a wallet needs, and checks what the untrusted source returns for them.
import { create } from "@bufbuild/protobuf";
import type { CallOptions, Client as ServiceClient } from "@connectrpc/connect";
import { clipGaps, type Gap, type Range, selectThroughHeight } from "./claim-ranges.js";
import type { Client } from "./client.js";
import { RegistryError, requireField } from "./errors.js";
import type { SealedClaim } from "./generated/bcr/v1/decisions_pb.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import type { GetRegistryResponse } from "./generated/bcr/v1/registry_pb.js";
import type { SourceService } from "./generated/bcr/v1/source_pb.js";
import {
  type Authorization,
  type Filter,
  type Limits,
  type Position,
  type Scope,
  ScopeSchema,
} from "./generated/bcr/v1/types_pb.js";
import { type Policy, VerdictKind, VerdictReason } from "./generated/bcr/v1/verdict_pb.js";
import { decodeMembers, type Members, maxMemberCount } from "./members.js";
import { defaultMaxAgeMs, encodeFilter, getUnixTime, hashFilter } from "./policy.js";
import { buildScopePolicy, findOmittedPosition } from "./proven-events.js";
import { getMaxAgeMs, listTimelyClaims, type Replacement } from "./timely-claims.js";

/** A claim locks the registry's min_bond for each so many bytes of its members and filter. */
const bytesPerMinBond = 4096;
/** The last of so many ranges from GetGaps may span further ones, and the covered heights between them. */
const maxGapRangeCount = 16;
const zeroAddress = `0x${"0".repeat(40)}`;
const maxBond = 2n ** 64n - 1n;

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

export interface Gaps {
  /** One claim may span several ranges of a group. */
  groups: Gap[][];
  /** The first events in the ranges that the registry already holds. */
  provenPositions: Position[];
}

export function resolveTerms(
  wallet: string,
  { policy, bond = 0n, windowMs }: Partial<ClaimTerms> & { policy: Policy },
  limits: Limits,
): ClaimTerms {
  const minWindowMs = getMaximum(limits.minWindowMs, policy.minWindowMs);
  windowMs ??= minWindowMs;
  if (windowMs < minWindowMs || windowMs > limits.maxWindowMs) {
    throw new RegistryError(
      Reason.WINDOW_OUT_OF_RANGE,
      `windowMs is ${windowMs}; expected ${minWindowMs} to ${limits.maxWindowMs}`,
    );
  }
  if (bond < 0n || bond > maxBond) throw new RegistryError(Reason.BOND_OUT_OF_RANGE, `bond is ${bond}; expected 0 to ${maxBond}`);
  return { wallet, policy, bond: getMaximum(bond, policy.minBond, limits.minBond), windowMs };
}

export function resolveCoverageMinimums({ policy, bond, windowMs }: Partial<ClaimTerms> & { policy: Policy }): CoverageMinimums {
  return { minBond: getMaximum(bond ?? 0n, policy.minBond), minWindowMs: windowMs ?? policy.minWindowMs };
}

export function getCoverageMinimums({ terms, coverageMinimums }: ClaimPlan): CoverageMinimums {
  return coverageMinimums ?? resolveCoverageMinimums(terms);
}

/** Returns the ranges on which account should post a new bond. */
export async function findGaps(
  client: Client,
  account: string,
  terms: ClaimTerms,
  state: GetRegistryResponse,
  coverageMinimums: CoverageMinimums,
): Promise<Gaps> {
  if (!state.checkpoint)
    throw new RegistryError(Reason.HEADERS_MISSING, "the registry has no checkpoint yet", { retryable: true });
  const { wallet } = terms;
  const { target } = terms.policy;
  const hasFixedHeight = target.case === "throughHeight" && target.value <= state.checkpoint.height;
  const headHeight = hasFixedHeight ? target.value : state.checkpoint.height;
  const firstHeight = getMaximum(terms.policy.firstHeight, requireField(state.source, "source").firstHeight);
  const policy = {
    ...terms.policy,
    firstHeight,
    ...coverageMinimums,
    maxAgeMs: 0n,
    maxLagMs: 0n,
    maxLagOff: true,
  };
  const maxAgeMs = getMaxAgeMs(terms.policy);
  const getGaps = (target: Policy["target"]) =>
    client.registry.getGaps({ wallet, account, policy: { ...policy, target }, maxAgeMs });
  const renewalAgeMs = getMaximum((terms.policy.maxAgeMs || defaultMaxAgeMs) / 2n, terms.windowMs);
  // The other reads must include every seal that this one does, or the gap after a new claim would look overdue.
  const gaps = await getGaps({ case: "throughHeight", value: headHeight });
  const [overdueGaps, openClaims] = await Promise.all([
    getGaps({ case: "throughTimestamp", value: getMaximum(getUnixTime() - renewalAgeMs / 1000n, 1n) }),
    listTimelyClaims(client, state, wallet, { account, windowMs: terms.windowMs, maxAgeMs }),
  ]);
  const isBonded = (range: Range) => openClaims.some((sealed) => coversPartOf(sealed, range, policy.filter));
  const query = { wallet, account, policy, maxAgeMs };
  const { allRanges, isMerged } = await splitMergedRange(client, query, gaps.ranges, headHeight, isBonded);
  // Each new block opens a gap at the head. It is worth a bond if it is older than renewalAgeMs, or if the verdict lacks only it.
  // After an open claim, so are the parts into which final claims divide that gap.
  const mayBeRecent = (range: Range) =>
    !hasFixedHeight &&
    !isMerged &&
    !overdueGaps.ranges.some((overdue) => hasOverlap(overdue, range)) &&
    (range.throughHeight === headHeight || isBonded({ fromHeight: 0n, throughHeight: range.fromHeight - 1n }));
  const newest = await listNewestRanges(client, query, allRanges, headHeight, mayBeRecent);
  const unbonded = allRanges.filter((range) => !isBonded(range));
  const overdue = unbonded.filter((range) => !newest.includes(range));
  const recent = unbonded.filter((range) => newest.includes(range));
  const needsHead = recent.length > 0 && recent.length === allRanges.length && (await lacksOnlyHead(client, terms, recent[0]));
  const ranges: Gap[] = needsHead ? recent : overdue;
  if (overdue.length > 0 && recent.length > 0 && !(await hasActiveSeries(client, policy, recent[0].fromHeight)))
    ranges.push(...recent.map((range) => ({ ...range, isOptional: true })));
  return { groups: groupGaps(ranges, isBonded), provenPositions: gaps.provenPositions };
}

interface GapsQuery {
  wallet: string;
  account?: string;
  ignoresSeries?: boolean;
  policy: Policy;
  maxAgeMs?: bigint;
}

async function listGapsWithin(client: Client, query: GapsQuery, { fromHeight, throughHeight }: Range): Promise<Range[]> {
  const target = { case: "throughHeight", value: throughHeight } as const;
  return (await client.registry.getGaps({ ...query, policy: { ...query.policy, firstHeight: fromHeight, target } })).ranges;
}

/**
 * Splits the last of ranges, which GetGaps returned for query, for as long as it spans several gaps and an open claim.
 * isMerged reports whether the last of allRanges still spans several gaps.
 */
async function splitMergedRange(
  client: Client,
  query: GapsQuery,
  ranges: Range[],
  headHeight: bigint,
  isBonded: (range: Range) => boolean,
): Promise<{ allRanges: Range[]; isMerged: boolean }> {
  const allRanges = [...ranges];
  for (let page = ranges; page.length >= maxGapRangeCount;) {
    const last = page[page.length - 1];
    page = await listGapsWithin(client, query, { fromHeight: last.fromHeight, throughHeight: headHeight });
    if (!isBonded(last)) return { allRanges, isMerged: page.some(({ throughHeight }) => throughHeight < last.throughHeight) };
    allRanges.splice(-1, 1, ...page);
  }
  return { allRanges, isMerged: false };
}

/** Returns the longest suffix of ranges that isCandidate accepts, and that only final claims separate up to headHeight. */
async function listNewestRanges(
  client: Client,
  { wallet, policy }: GapsQuery,
  ranges: Range[],
  headHeight: bigint,
  isCandidate: (range: Range) => boolean,
): Promise<Range[]> {
  let index = ranges.length;
  for (; index > 0 && isCandidate(ranges[index - 1]); index--) {
    const throughHeight = index < ranges.length ? ranges[index].fromHeight - 1n : headHeight;
    const between = { fromHeight: ranges[index - 1].throughHeight + 1n, throughHeight };
    if (between.fromHeight > throughHeight) continue;
    const finalQuery = { wallet, account: zeroAddress, policy, ignoresSeries: true }; // That account has no open claim.
    if ((await listGapsWithin(client, finalQuery, between)).length > 0) break;
  }
  return ranges.slice(index);
}

/** Starts a new group after heights that are bonded, because submitPlan skips a claim that overlaps those. */
function groupGaps(gaps: Gap[], isBonded: (range: Range) => boolean): Gap[][] {
  const groups: Gap[][] = [];
  for (const gap of gaps) {
    const group = groups.at(-1);
    if (group && !isBonded({ fromHeight: group[0].fromHeight, throughHeight: gap.throughHeight })) group.push(gap);
    else groups.push([gap]);
  }
  return groups;
}

/** Reports whether active series with the bond and window of policy have each of its terms from fromHeight on. */
async function hasActiveSeries(client: Client, { filter, minBond, minWindowMs }: Policy, fromHeight: bigint): Promise<boolean> {
  if (!filter) return false;
  const { series } = await client.registry.listSeries({});
  const clauses = series.flatMap(({ retired, definition }) =>
    !retired &&
    definition &&
    definition.bond >= minBond &&
    definition.windowMs >= minWindowMs &&
    (definition.firstHeight ?? 0n) <= fromHeight
      ? (definition.filter?.clauses ?? [])
      : [],
  );
  // The hash is canonical, so it is unchanged exactly if filter adds no term.
  return (
    clauses.length > 0 &&
    filter.clauses.length > 0 &&
    hashFilter({ ...filter, clauses }) === hashFilter({ ...filter, clauses: [...clauses, ...filter.clauses] })
  );
}

/** Reports whether the verdict asks for a claim of the newest blocks, from head on. The wallet must have no other gap. */
async function lacksOnlyHead(client: Client, { wallet, policy }: ClaimTerms, head: Range): Promise<boolean> {
  const { reason, gaps } = await client.getVerdict(wallet, policy);
  // An open claim that becomes final too late leaves an earlier gap in the verdict alone.
  if (gaps.some(({ ranges }) => ranges.some(({ fromHeight }) => fromHeight < head.fromHeight))) return false;
  if (reason !== VerdictReason.TAIL_UNCLAIMED) return reason === VerdictReason.HISTORY_UNCLAIMED;
  // While the history is open, a claim of the tail cannot make the wallet CLEAN.
  return (await client.getVerdict(wallet, { ...policy, maxLagMs: 0n, maxLagOff: true })).kind === VerdictKind.CLEAN;
}

/** Reports whether any height of scope lacks a claim with coverageMinimums, and account has no timely open claim within scope. */
export async function isScopeUnclaimed(
  client: Client,
  state: GetRegistryResponse,
  query: Replacement & { scope: Scope; coverageMinimums: CoverageMinimums },
  options?: CallOptions,
): Promise<boolean> {
  const { account, scope, coverageMinimums, maxAgeMs } = query;
  const policy = { ...buildScopePolicy(state, scope), ...coverageMinimums };
  const [{ ranges }, openClaims] = await Promise.all([
    client.registry.getGaps({ wallet: scope.subject, account, policy, maxAgeMs }, options),
    listTimelyClaims(client, state, scope.subject, query, options),
  ]);
  return (
    ranges.some((range) => hasOverlap(range, scope)) && !openClaims.some((sealed) => coversPartOf(sealed, scope, scope.filter))
  );
}

/** Complements GetGaps, which ignores an open claim with a smaller bond or window. */
function coversPartOf({ claim }: SealedClaim, range: Range, filter: Filter | undefined): boolean {
  const scope = requireField(claim?.scope, "scope");
  return hasOverlap(scope, range) && hashFilter(scope.filter) === hashFilter(filter);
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
      // A retryable failure follows the transport's own failover.
      if (firstFailure.retryable) break;
    }
  }
  throw firstFailure;
}

/** Prepares claims that cover gaps. The source chooses only the members and where a range is split. */
export async function prepareClaims(
  source: Source,
  authorization: Authorization,
  terms: ClaimTerms,
  state: GetRegistryResponse,
  gaps: Gap[],
): Promise<PreparedClaim[]> {
  const { sourceId } = requireField(state.source, "source");
  const { attestorEpoch } = requireField(state.checkpoint, "checkpoint");
  const encoded = encodeFilter(terms.policy.filter);
  const claims: PreparedClaim[] = [];
  const { minBond } = requireField(state.limits, "limits");
  const getBond = (packedSize: number) =>
    getMaximum(terms.bond, minBond * BigInt(Math.floor((encoded.length + packedSize) / bytesPerMinBond)));
  const lastHeight = gaps[gaps.length - 1].throughHeight;
  let throughHeight = lastHeight;
  while (gaps.length > 0 && !gaps[0].isOptional) {
    const { fromHeight } = gaps[0];
    const scope = create(ScopeSchema, { sourceId, fromHeight, throughHeight, subject: terms.wallet, filter: { encoded } });
    const draft = { authorization, scope, bond: terms.bond, windowMs: terms.windowMs };
    const { claim, provenMembers } = await source.prepareClaim({ claim: draft, omitTypedData: true });
    const returned = requireField(claim?.scope, "claim.scope");
    checkReturnedScope(returned, scope);
    scope.throughHeight = returned.throughHeight;
    const members = decodeMembers(provenMembers);
    throughHeight = selectThroughHeight(clipGaps(gaps, scope), members, getBond);
    if (throughHeight < scope.throughHeight) continue;
    const previous = claims.at(-1);
    if (
      previous?.scope.throughHeight === fromHeight - 1n &&
      previous.members.events.length + members.events.length <= maxMemberCount
    ) {
      throw createSourceError(`split the range at height ${fromHeight} without need, which would lock another bond`);
    }
    claims.push({
      scope,
      bond: getBond(members.packedSize),
      members,
      provenMembers,
      attestorEpoch,
      registryEpoch: state.registryEpoch,
    });
    throughHeight = lastHeight;
    gaps = clipGaps(gaps, { fromHeight: scope.throughHeight + 1n, throughHeight });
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
  if (returned.fromHeight !== requested.fromHeight || !containsHeight(requested, returned.throughHeight)) {
    throw createSourceError(`returned heights ${returned.fromHeight} to ${returned.throughHeight}, which were not requested`);
  }
}

/** Throws MEMBERS_MISMATCH if claim omits an event that the registry holds. */
export async function checkProvenEvents(
  client: Client,
  state: GetRegistryResponse,
  claim: PreparedClaim,
  options?: CallOptions,
): Promise<void> {
  const omitted = await findOmittedPosition(client, state, claim, options);
  if (omitted) throw createSourceError(describeOmission(omitted));
}

export function describeOmission({ height, logIndex }: Position): string {
  return `omitted the event at height ${height}, log ${logIndex}, which the registry already holds`;
}

function createSourceError(fault: string): RegistryError {
  return new RegistryError(Reason.MEMBERS_MISMATCH, `the source ${fault}, so the claim was not submitted: use another source`);
}

function containsHeight(range: Range, height: bigint): boolean {
  return range.fromHeight <= height && height <= range.throughHeight;
}

function hasOverlap(left: Range, right: Range): boolean {
  return left.fromHeight <= right.throughHeight && right.fromHeight <= left.throughHeight;
}

function getMaximum(...values: bigint[]): bigint {
  return values.reduce((maximum, value) => (value > maximum ? value : maximum));
}
