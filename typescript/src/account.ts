import { create } from "@bufbuild/protobuf";
import { type CallOptions, createClient } from "@connectrpc/connect";
import { bytesToHex, type Hex, hashTypedData } from "viem";
import type { Client } from "./client.js";
import { buildTypedData, type TypedData } from "./eip712.js";
import { RegistryError, requireField } from "./errors.js";
import { type FailoverOptions, FailoverTransport, type RetryOptions, sendUntilKnown } from "./failover.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import {
  type GetRegistryResponse,
  type SigningContext,
  type SubmitClaimRequest,
  SubmitClaimRequestSchema,
  type SubmitClaimResponse,
  type SubmitTransferResponse,
} from "./generated/bcr/v1/registry_pb.js";
import { SourceService } from "./generated/bcr/v1/source_pb.js";
import { type Authorization, AuthorizationSchema, type Claim, ClaimSchema, type Scope } from "./generated/bcr/v1/types_pb.js";
import { decodeMembers } from "./members.js";
import {
  type ClaimPlan,
  type ClaimRequest,
  type ClaimTerms,
  findUnclaimedRange,
  getCoverageMinimums,
  getMaxAgeMs,
  type PreparedClaim,
  prepareClaims,
  prepareWithFallbacks,
  refuseOmission,
  requestPlan,
  resolveCoverageMinimums,
  resolveTerms,
  type Source,
} from "./plan.js";
import { hashFilter } from "./policy.js";
import { describeOmission, findOmittedPosition } from "./proven-events.js";
import { decodeStoredClaim, encodeStoredClaim, type StoredClaim } from "./stored-claim.js";

/** How long, on the challenge clock, a signed request can be applied. */
const requestLifetimeMs = 600_000n;

/** A viem local account is a Signer. */
export interface Signer {
  address: string;
  signTypedData(typedData: TypedData): Promise<Hex>;
}

/** Holds a signed claim until its outcome is known. A Map is a RequestStore; a persistent one also survives a restart. */
export interface RequestStore {
  get(key: string): Uint8Array | undefined | Promise<Uint8Array | undefined>;
  set(key: string, request: Uint8Array): unknown;
  delete(key: string): unknown;
}

export interface SubmitOptions extends RetryOptions {
  /** Called once a signed claim is in the store, which precedes any further network call. */
  onStored?: () => void;
  /** Called for each seal, so that the caller knows of its bond even if a later step fails. */
  onSealed?: (seal: SubmitClaimResponse, claim: Claim) => void;
}

/** Returns a client of the sources at urls. The default attemptTimeoutMs is 30 s, to prove a long history. */
export function createSource(urls: readonly string[], options?: FailoverOptions): Source {
  const source = createClient(SourceService, new FailoverTransport("source", urls, { attemptTimeoutMs: 30_000, ...options }));
  if (urls.length === 1) return source;
  return { ...source, fallbacks: urls.map((url) => createSource([url], { ...options, retryTimeoutMs: 0 })) };
}

/** The store holds a signed claim that can still be sealed, and whose terms are not those of the submitted plan. */
export class StoredClaimError extends RegistryError {
  constructor(readonly claim: Claim) {
    super(
      Reason.FAILED_PRECONDITION,
      `a signed claim with bond ${claim.bond} and windowMs ${claim.windowMs} is stored, and is not part of the plan: call resendStoredClaim, or wait until it expires`,
    );
  }
}

/**
 * Signs and sends the requests of one account. After a failure it resends the same signed request, so funds move at most
 * once. The caller serializes submitPlan and resendStoredClaim for one wallet, also between processes that share store.
 */
export class Account {
  constructor(
    readonly client: Client,
    readonly signer: Signer,
    readonly store: RequestStore = new Map(),
  ) {}

  async transfer(recipient: string, amount: bigint, options: RetryOptions = {}): Promise<SubmitTransferResponse> {
    const authorization = this.#createAuthorization(await this.client.registry.getRegistry({}, options));
    const signature = await this.signer.signTypedData(buildTypedData("Transfer", { ...authorization, recipient, amount }));
    const request = { transfer: { authorization, recipient, amount }, signature };
    return sendUntilKnown(() => this.client.registry.submitTransfer(request, options), options);
  }

  /**
   * Prepares claims over the heights that no final claim, series or open claim of this account covers. It signs nothing.
   * The defaults are the account's own wallet, and the smallest bond and window that the policy and the registry allow.
   */
  async planClaims(source: Source, request: ClaimRequest, options?: CallOptions): Promise<ClaimPlan> {
    const account = this.signer.address;
    const [planned, { available }] = await Promise.all([
      requestPlan(this.client, account, request, options),
      this.client.registry.getBalance({ account }, options),
    ]);
    const context = requireField(planned.context, "context");
    const terms = resolveTerms(request.wallet ?? account, request, requireField(context.limits, "limits"));
    const claims = await prepareWithFallbacks(source, async (candidate) => {
      const prepared = await prepareClaims(candidate, this.#createAuthorization(context), terms, planned, options);
      for (const claim of prepared) refuseOmission(await findOmittedPosition(this.client, claim, options));
      return prepared;
    });
    const coverageMinimums = resolveCoverageMinimums(request);
    return { terms, coverageMinimums, claims, totalBond: sumBonds(claims), availableBalance: available };
  }

  /** Returns plan without the claims that submitPlan would skip, or plan itself if there are none. */
  async refreshPlan(plan: ClaimPlan): Promise<ClaimPlan> {
    const ranges = await Promise.all(plan.claims.map(({ scope }) => this.#findUnclaimedRange(scope, plan)));
    const claims = plan.claims.filter((_, index) => ranges[index]);
    return claims.length === plan.claims.length ? plan : { ...plan, claims, totalBond: sumBonds(claims) };
  }

  /**
   * Signs and seals each claim of plan whose range has not been claimed since, after resendStoredClaim. It sends nothing and
   * rejects with StoredClaimError if the stored claim would lock a bond that plan does not show.
   */
  async submitPlan(plan: ClaimPlan, options: SubmitOptions = {}): Promise<SubmitClaimResponse[]> {
    const { terms, claims } = plan;
    let state = await this.client.registry.getRegistry({}, options);
    const earlier = await this.#loadRequest(terms.wallet, state);
    if (earlier) await this.#checkStoredClaim(earlier, plan, state, options);
    const resent = earlier && (await this.resendStoredClaim(terms.wallet, options));
    const seals = resent ? [resent] : [];
    for (const [index, claim] of claims.entries()) {
      if (earlier || index > 0) state = await this.client.registry.getRegistry({}, options);
      if (!(await this.#isStillNeeded(claim, plan, options))) continue;
      const stored = {
        request: await this.#signClaim(claim, terms, state),
        maxAgeMs: getMaxAgeMs(terms.policy),
        coverageMinimums: getCoverageMinimums(plan),
      };
      const key = this.#getStoreKey(terms.wallet, state);
      await this.store.set(key, encodeStoredClaim(stored));
      options.onStored?.();
      // A wallet's prompt can stay open for minutes.
      let isNeeded = false;
      try {
        isNeeded = await sendUntilKnown(() => this.#isStillNeeded(claim, plan, options), {
          onRetry: (error) => {
            options.signal?.throwIfAborted();
            options.onRetry?.(error);
          },
        });
      } finally {
        if (!isNeeded) await this.store.delete(key);
      }
      const seal = isNeeded && (await this.#sendClaim(key, stored, state, options, false));
      if (seal) seals.push(seal);
    }
    return seals;
  }

  /**
   * Resends the signed claim about wallet whose outcome is unknown, if the store has one. An unsealed claim that omits an event
   * which the registry holds is deleted instead, and the call rejects with OUTCOME_UNKNOWN. One that has expired, that precedes
   * an unfreeze, or whose range has been claimed since, is deleted too, and the result is undefined.
   */
  async resendStoredClaim(wallet: string, options: SubmitOptions = {}): Promise<SubmitClaimResponse | undefined> {
    const state = await this.client.registry.getRegistry({}, options);
    const key = this.#getStoreKey(wallet, state);
    const stored = await this.#loadRequest(wallet, state);
    if (!stored) return undefined;
    const { request } = stored;
    if (
      (await this.#precedesUnfreeze(request, options)) &&
      !(await this.#isSealed(requireField(request.claim, "claim"), options))
    ) {
      await this.store.delete(key);
      return undefined;
    }
    try {
      return await this.#sendClaim(key, stored, state, options, true);
    } catch (error) {
      if (error instanceof RegistryError && error.reason === Reason.EXPIRED) return undefined;
      throw error;
    }
  }

  /** Returns the signed claim about wallet whose outcome is unknown, if the store has one. */
  async getStoredClaim(wallet: string, options: RetryOptions = {}): Promise<Claim | undefined> {
    return (await this.#loadRequest(wallet, await this.client.registry.getRegistry({}, options)))?.request.claim;
  }

  async #loadRequest(wallet: string, state: GetRegistryResponse): Promise<StoredClaim | undefined> {
    const stored = await this.store.get(this.#getStoreKey(wallet, state));
    return stored && decodeStoredClaim(stored);
  }

  async #precedesUnfreeze({ attestorEpoch }: SubmitClaimRequest, options: RetryOptions): Promise<boolean> {
    return attestorEpoch !== 0n && (await this.client.registry.listSeries({}, options)).unfreezeEpoch > attestorEpoch;
  }

  async #checkStoredClaim(
    stored: StoredClaim,
    plan: ClaimPlan,
    state: GetRegistryResponse,
    options: RetryOptions,
  ): Promise<void> {
    const { claim } = stored.request;
    if (!claim || isPartOfPlan(claim, plan) || (await this.#precedesUnfreeze(stored.request, options))) return;
    if (state.clockMs > requireField(claim.authorization, "authorization").expiryClockMs) return;
    if ((await this.#isRequestUnclaimed(stored, options)) && !(await this.#isSealed(claim, options)))
      throw new StoredClaimError(claim);
  }

  async #isStillNeeded(claim: PreparedClaim, plan: ClaimPlan, options: RetryOptions): Promise<boolean> {
    const planned = await this.#findUnclaimedRange(claim.scope, plan, true, options);
    if (planned) refuseOmission(await findOmittedPosition(this.client, { ...claim, planned }, options));
    return planned !== undefined;
  }

  #findUnclaimedRange(scope: Scope, plan: ClaimPlan, listsRequiredMembers = false, options?: RetryOptions) {
    const query = { scope, coverageMinimums: getCoverageMinimums(plan), maxAgeMs: getMaxAgeMs(plan.terms.policy) };
    return findUnclaimedRange(this.client, { ...query, account: this.signer.address, listsRequiredMembers }, options);
  }

  async #isRequestUnclaimed({ request, maxAgeMs, coverageMinimums }: StoredClaim, options: RetryOptions) {
    const query = {
      account: this.signer.address,
      scope: requireField(request.claim?.scope, "claim.scope"),
      coverageMinimums,
      maxAgeMs,
    };
    return (await findUnclaimedRange(this.client, query, options)) !== undefined;
  }

  async #isSealed(claim: Claim, options: RetryOptions): Promise<boolean> {
    try {
      await this.client.registry.getClaim({ claimId: hashTypedData(buildClaimTypedData(claim)) }, options);
      return true;
    } catch (error) {
      if (error instanceof RegistryError && error.reason === Reason.NOT_FOUND) return false;
      throw error;
    }
  }

  /** state must precede the check that the claim is needed, so that the registry refuses it after any competitor that the check missed. */
  async #signClaim(prepared: PreparedClaim, { windowMs }: ClaimTerms, state: GetRegistryResponse) {
    const { scope, bond, members, provenMembers, attestorEpoch, registryEpoch } = prepared;
    if (registryEpoch !== state.registryEpoch) {
      throw new RegistryError(
        Reason.WRONG_EPOCH,
        `the claim was prepared in registry epoch ${registryEpoch}, and a restore has begun epoch ${state.registryEpoch}: plan it again`,
      );
    }
    const authorization = this.#createAuthorization(state);
    const claim = create(ClaimSchema, {
      authorization,
      scope,
      bond,
      windowMs,
      memberCount: members.events.length,
      membersRoot: members.root,
    });
    const signature = await this.signer.signTypedData(buildClaimTypedData(claim));
    return create(SubmitClaimRequestSchema, {
      claim,
      signature,
      provenMembers,
      attestorEpoch,
      firstUnseenSequence: state.claimCount + 1n,
    });
  }

  /**
   * Reports whether to resend request: its claim is sealed, or its range is still unclaimed. It deletes key from the store
   * and throws, if the claim is not sealed and omits an event that the registry holds.
   */
  async #checkResend(key: string, stored: StoredClaim, options: RetryOptions) {
    const { request } = stored;
    const claim = requireField(request.claim, "claim");
    const contents = { scope: requireField(claim.scope, "scope"), members: decodeMembers(request.provenMembers) };
    const isUnclaimed = await this.#isRequestUnclaimed(stored, options);
    const omitted = await findOmittedPosition(this.client, contents, options);
    if ((isUnclaimed && !omitted) || (await this.#isSealed(claim, options))) return true;
    if (!omitted) return false;
    await this.store.delete(key);
    throw new RegistryError(
      Reason.MEMBERS_MISMATCH,
      `the source ${describeOmission(omitted)}, so the claim was not resent: use another source`,
    );
  }

  /** Moves request to a later attestor epoch after a rotation, which replaces no block, but not after an unfreeze. */
  async #submitUnlessUnfrozen(request: SubmitClaimRequest, options: RetryOptions): Promise<SubmitClaimResponse> {
    try {
      return await this.client.registry.submitClaim(request, options);
    } catch (error) {
      if (!(error instanceof RegistryError) || error.retryable || request.attestorEpoch === 0n) throw error;
      if (error.reason !== Reason.FAILED_PRECONDITION && error.reason !== Reason.OUTCOME_UNKNOWN) throw error;
      // A failed read must not replace the outcome of the write.
      const { checkpoint, unfreezeEpoch } = await this.client.registry.listSeries({}, options).catch(() => Promise.reject(error));
      if (!checkpoint || checkpoint.attestorEpoch <= request.attestorEpoch || unfreezeEpoch > request.attestorEpoch) throw error;
      request.attestorEpoch = checkpoint.attestorEpoch;
      throw new RegistryError(error.reason, error.message, { retryable: true });
    }
  }

  /** Deletes key from the store once the outcome of request is known. The result is undefined if another claim has taken its range. */
  async #sendClaim(key: string, stored: StoredClaim, state: GetRegistryResponse, options: SubmitOptions, mayBeApplied: boolean) {
    // An earlier release stored no condition.
    const request = { ...stored.request, firstUnseenSequence: stored.request.firstUnseenSequence || state.claimCount + 1n };
    let isResend = mayBeApplied;
    const sendRequest = async () => {
      if (isResend && !(await this.#checkResend(key, stored, options).catch(throwInconclusive))) return undefined;
      isResend = true;
      return this.#submitUnlessUnfrozen(request, options);
    };
    try {
      const seal = await sendUntilKnown(sendRequest, options, mayBeApplied);
      if (seal) options.onSealed?.(seal, requireField(request.claim, "claim"));
      await this.store.delete(key);
      return seal;
    } catch (error) {
      if (error instanceof RegistryError && error.reason !== Reason.OUTCOME_UNKNOWN) await this.store.delete(key);
      if (error instanceof RegistryError && error.reason === Reason.SUPERSEDED) {
        if (!(await this.#isRequestUnclaimed(stored, options))) return undefined;
      }
      throw error;
    }
  }

  /** The key has the epoch, because a restored registry refuses the requests of earlier epochs. */
  #getStoreKey(wallet: string, { registryId, registryEpoch }: GetRegistryResponse): string {
    return `${registryId}/${registryEpoch}/${this.signer.address}/${wallet}`.toLowerCase();
  }

  #createAuthorization({ registryId, registryEpoch, clockMs }: GetRegistryResponse | SigningContext): Authorization {
    const salt = bytesToHex(crypto.getRandomValues(new Uint8Array(32)));
    const expiryClockMs = clockMs + requestLifetimeMs;
    return create(AuthorizationSchema, { account: this.signer.address, registryId, registryEpoch, salt, expiryClockMs });
  }
}

function sumBonds(claims: PreparedClaim[]): bigint {
  return claims.reduce((sum, claim) => sum + claim.bond, 0n);
}

/** A plan that is made later ends at a later height, so throughHeight may differ. */
function isPartOfPlan({ scope, bond, windowMs, membersRoot }: Claim, { terms, claims }: ClaimPlan): boolean {
  return (
    windowMs === terms.windowMs &&
    hashFilter(scope?.filter) === hashFilter(terms.policy.filter) &&
    claims.some(
      (planned) =>
        planned.bond === bond && planned.scope.fromHeight === scope?.fromHeight && planned.members.root === membersRoot,
    )
  );
}

function buildClaimTypedData(claim: Claim): TypedData {
  const scope = requireField(claim.scope, "scope");
  return buildTypedData("Claim", {
    ...claim.authorization,
    ...scope,
    ...claim,
    hasSubject: true,
    filterHash: hashFilter(scope.filter),
  });
}

/** The refusal of a read says nothing about an earlier attempt of a write. */
function throwInconclusive(error: unknown): never {
  throw error instanceof RegistryError ? new RegistryError(error.reason, error.message, { retryable: error.retryable }) : error;
}
