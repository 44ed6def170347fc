import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { createClient } from "@connectrpc/connect";
import { bytesToHex, type Hex } from "viem";
import type { Client } from "./client.js";
import { buildTypedData, type TypedData } from "./eip712.js";
import { RegistryError, requireField } from "./errors.js";
import { type FailoverOptions, FailoverTransport, type RetryOptions, sendUntilKnown } from "./failover.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import {
  type GetRegistryResponse,
  type SubmitClaimRequest,
  SubmitClaimRequestSchema,
  type SubmitClaimResponse,
  type SubmitTransferResponse,
} from "./generated/bcr/v1/registry_pb.js";
import { SourceService } from "./generated/bcr/v1/source_pb.js";
import { type Authorization, AuthorizationSchema } from "./generated/bcr/v1/types_pb.js";
import type { Policy } from "./generated/bcr/v1/verdict_pb.js";
import {
  type ClaimPlan,
  type ClaimTerms,
  checkProvenEvents,
  containsHeight,
  findGaps,
  type PreparedClaim,
  prepareClaims,
  resolveTerms,
  type Source,
} from "./plan.js";
import { hashFilter } from "./policy.js";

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
}

/** Returns a client of the sources at urls. The default attemptTimeoutMs is 30 s, to prove a long history. */
export function createSource(urls: readonly string[], options?: FailoverOptions): Source {
  return createClient(SourceService, new FailoverTransport(urls, { attemptTimeoutMs: 30_000, ...options }));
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
  async planClaims(source: Source, request: Partial<ClaimTerms> & { policy: Policy }): Promise<ClaimPlan> {
    const account = this.signer.address;
    const state = await this.client.registry.getRegistry({});
    const terms = resolveTerms(request.wallet ?? account, request, requireField(state.limits, "limits"));
    const { ranges, provenPositions } = await findGaps(this.client, account, terms, state);
    const claims: PreparedClaim[] = [];
    for (const range of ranges)
      claims.push(...(await prepareClaims(source, this.#createAuthorization(state), terms, state, range)));
    for (const claim of claims) checkProvenEvents(claim, provenPositions);
    const { available } = await this.client.registry.getBalance({ account });
    return { terms, claims, totalBond: claims.reduce((sum, claim) => sum + claim.bond, 0n), availableBalance: available };
  }

  /** Signs and seals each claim of plan whose range has not been claimed since, after resendStoredClaim. */
  async submitPlan({ terms, claims }: ClaimPlan, options: SubmitOptions = {}): Promise<SubmitClaimResponse[]> {
    const resent = await this.resendStoredClaim(terms.wallet, options);
    const seals = resent ? [resent] : [];
    for (const claim of claims) {
      const state = await this.client.registry.getRegistry({}, options);
      if (!(await this.#isStillNeeded(claim, terms, state))) continue;
      const request = await this.#signClaim(claim, terms, state);
      const key = this.#getStoreKey(terms.wallet, state);
      await this.store.set(key, toBinary(SubmitClaimRequestSchema, request));
      options.onStored?.();
      // A wallet's prompt can stay open for minutes.
      let isNeeded = false;
      try {
        isNeeded = await sendUntilKnown(() => this.#isStillNeeded(claim, terms, state), {
          onRetry: (error) => {
            options.signal?.throwIfAborted();
            options.onRetry?.(error);
          },
        });
      } finally {
        if (!isNeeded) await this.store.delete(key);
      }
      if (isNeeded) seals.push(await this.#sendClaim(key, request, options, false));
    }
    return seals;
  }

  /** Resends the signed claim about wallet whose outcome is unknown, if the store has one. */
  async resendStoredClaim(wallet: string, options: RetryOptions = {}): Promise<SubmitClaimResponse | undefined> {
    const key = this.#getStoreKey(wallet, await this.client.registry.getRegistry({}, options));
    const stored = await this.store.get(key);
    if (!stored) return undefined;
    try {
      return await this.#sendClaim(key, fromBinary(SubmitClaimRequestSchema, stored), options, true);
    } catch (error) {
      if (error instanceof RegistryError && error.reason === Reason.EXPIRED) return undefined;
      throw error;
    }
  }

  async #isStillNeeded(claim: PreparedClaim, terms: ClaimTerms, state: GetRegistryResponse): Promise<boolean> {
    const { ranges, provenPositions } = await findGaps(this.client, this.signer.address, terms, state);
    checkProvenEvents(claim, provenPositions);
    return ranges.some((range) => containsHeight(range, claim.scope.fromHeight));
  }

  async #signClaim({ scope, bond, members, provenMembers }: PreparedClaim, { windowMs }: ClaimTerms, state: GetRegistryResponse) {
    const authorization = this.#createAuthorization(state);
    const claim = { authorization, scope, bond, windowMs, memberCount: members.events.length, membersRoot: members.root };
    const values = { ...authorization, ...scope, ...claim, hasSubject: true, filterHash: hashFilter(scope.filter) };
    const signature = await this.signer.signTypedData(buildTypedData("Claim", values));
    return create(SubmitClaimRequestSchema, { claim, signature, provenMembers });
  }

  /** Deletes key from the store once the outcome of request is known. */
  async #sendClaim(key: string, request: SubmitClaimRequest, options: RetryOptions, mayBeApplied: boolean) {
    try {
      const seal = await sendUntilKnown(() => this.client.registry.submitClaim(request, options), options, mayBeApplied);
      await this.store.delete(key);
      return seal;
    } catch (error) {
      if (error instanceof RegistryError && error.reason !== Reason.OUTCOME_UNKNOWN) await this.store.delete(key);
      throw error;
    }
  }

  /** The key has the epoch, because a restored registry refuses the requests of earlier epochs. */
  #getStoreKey(wallet: string, { registryId, registryEpoch }: GetRegistryResponse): string {
    return `${registryId}/${registryEpoch}/${this.signer.address}/${wallet}`.toLowerCase();
  }

  #createAuthorization({ registryId, registryEpoch, clockMs }: GetRegistryResponse): Authorization {
    const salt = bytesToHex(crypto.getRandomValues(new Uint8Array(32)));
    const expiryClockMs = clockMs + requestLifetimeMs;
    return create(AuthorizationSchema, { account: this.signer.address, registryId, registryEpoch, salt, expiryClockMs });
  }
}
