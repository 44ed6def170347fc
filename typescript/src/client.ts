import type { MessageInitShape } from "@bufbuild/protobuf";
import { type CallOptions, createClient, type Client as ServiceClient } from "@connectrpc/connect";
import { exceedsLimit, requireField } from "./errors.js";
import { type FailoverOptions, FailoverTransport } from "./failover.js";
import { createBatchOpener, type FollowOptions, followVerdicts } from "./follow.js";
import { routeThroughGateways } from "./gateways.js";
import { type Certificate, CertificateService } from "./generated/bcr/v1/certificate_pb.js";
import type { SealedClaim } from "./generated/bcr/v1/decisions_pb.js";
import { type ListClaimsRequestSchema, RegistryService } from "./generated/bcr/v1/registry_pb.js";
import type { Summary } from "./generated/bcr/v1/summary_pb.js";
import type { Policy, Verdict } from "./generated/bcr/v1/verdict_pb.js";
import { applyLocalClock, getBuiltinPolicy, getPolicyDate } from "./policy.js";

/** Keeps a response of the largest verdicts within a replica's limit. */
const verdictBatchSize = 2000;
const maxBatchesInFlight = 4;
/** The wallets in flight can grow fourfold after such a batch, which then stays well within the attempt timeout. */
const quickBatchMs = 250;

/**
 * Concatenates the results of readBatch for consecutive parts of wallets. While batches are quick, it overlaps more of them and
 * enlarges them to maxBatchSize. On a slow link they would time out together.
 */
export async function readInBatches<Result>(
  wallets: readonly string[],
  readBatch: (batch: string[]) => Promise<Result[]>,
  maxBatchSize = verdictBatchSize,
): Promise<Result[]> {
  const [results, inFlight] = [new Array<Result>(wallets.length), new Set<Promise<void>>()];
  const maxScale = Math.max(maxBatchesInFlight + 1, maxBatchSize / verdictBatchSize);
  let scale = 1;
  for (let offset = 0; offset < wallets.length;) {
    const [firstIndex, startTime] = [offset, performance.now()];
    offset += Math.min(scale * verdictBatchSize, maxBatchSize);
    const reading = readInHalves(wallets.slice(firstIndex, offset), readBatch).then((batchResults) => {
      for (let index = 0; index < batchResults.length; index++) results[firstIndex + index] = batchResults[index];
      scale = performance.now() - startTime < quickBatchMs ? Math.min(scale + 1, maxScale) : Math.ceil(scale / 2);
      inFlight.delete(reading);
    });
    inFlight.add(reading);
    while (inFlight.size >= Math.min(scale, maxBatchesInFlight)) await Promise.race(inFlight);
  }
  await Promise.all(inFlight);
  return results;
}

/** Halves a batch that exceeds a replica's limit. */
async function readInHalves<Result>(batch: string[], readBatch: (batch: string[]) => Promise<Result[]>): Promise<Result[]> {
  try {
    return await readBatch(batch);
  } catch (error) {
    if (!exceedsLimit(error) || batch.length < 2) throw error;
    const firstHalf = await readInHalves(batch.slice(0, batch.length >> 1), readBatch);
    return firstHalf.concat(await readInHalves(batch.slice(batch.length >> 1), readBatch));
  }
}

export interface ClientOptions extends FailoverOptions {
  replicaUrls: readonly string[];
  /** These take the claims. A claim that none of them takes goes to the replicas, like every other request. */
  gatewayUrls?: readonly string[];
}

/**
 * A registry client. Unary calls fail over between the replicas, and reject with a RegistryError. A write that is
 * aborted, or fails with Reason.OUTCOME_UNKNOWN, may have been applied: resend the same request.
 */
export class Client {
  readonly registry: ServiceClient<typeof RegistryService>;
  readonly certificates: ServiceClient<typeof CertificateService>;
  readonly #transport: FailoverTransport;

  constructor(options: ClientOptions) {
    this.#transport = new FailoverTransport("replica", options.replicaUrls, options);
    this.registry = createClient(RegistryService, this.#transport);
    if (options.gatewayUrls?.length) {
      this.registry.submitClaim = routeThroughGateways(options.gatewayUrls, options, this.registry.submitClaim);
    }
    this.certificates = createClient(CertificateService, this.#transport);
  }

  /** The replica that gets the next call. */
  get currentUrl(): string {
    return this.#transport.currentUrl;
  }

  /** Returns the claims of all pages, oldest first. */
  async listClaims(request: MessageInitShape<typeof ListClaimsRequestSchema>, options?: CallOptions): Promise<SealedClaim[]> {
    const claims: SealedClaim[] = [];
    let fromSequence = request.fromSequence ?? 0n;
    do {
      const page = await this.registry.listClaims({ ...request, fromSequence }, options);
      claims.push(...page.claims);
      fromSequence = page.nextSequence;
    } while (fromSequence > 0n);
    return claims;
  }

  /** Returns a built-in policy of the registry's chain. The registry chooses the version of a bare name. */
  async getPolicy(reference: string, options?: CallOptions): Promise<Policy> {
    const state = await this.registry.getRegistry({}, options);
    return getBuiltinPolicy(reference, state.source?.chainId ?? 0n, getPolicyDate(state));
  }

  /** A linearizable read, with ages on the local clock. */
  async getVerdict(wallet: string, policy: Policy, options?: CallOptions): Promise<Verdict> {
    const { verdict } = await this.registry.getVerdict(
      { wallet, policy: applyLocalClock(policy), omitFullGapTerms: true },
      options,
    );
    return requireField(verdict, "verdict");
  }

  /** getVerdict for any number of wallets, in their order. */
  getVerdicts(wallets: readonly string[], policy: Policy, options?: CallOptions): Promise<Verdict[]> {
    const readBatch = async (batch: string[]) =>
      (await this.registry.batchGetVerdicts({ wallets: batch, policy: applyLocalClock(policy) }, options)).verdicts;
    return readInBatches(wallets, readBatch);
  }

  /** Returns the event counts of any number of wallets, in their order. Pass each to checkBounds. */
  getSummaries(wallets: readonly string[], policy: Policy, options?: CallOptions): Promise<Summary[]> {
    const readBatch = async (batch: string[]) =>
      (await this.registry.getSummaries({ wallets: batch, policy: applyLocalClock(policy) }, options)).summaries;
    return readInBatches(wallets, readBatch);
  }

  /** Returns a summary that a majority of the replicas has signed. Pass the certificate to verifySummary. */
  async certifySummary(
    wallet: string,
    policy: Policy,
    options?: CallOptions,
  ): Promise<{ summary: Summary; certificate: Certificate }> {
    const { summary, certificate } = await this.certificates.certifySummary({ wallet, policy }, options);
    return { summary: requireField(summary, "summary"), certificate: requireField(certificate, "certificate") };
  }

  /**
   * Reports the changes of the verdicts on any number of wallets until options.signal aborts, and resumes on another replica
   * after a failure. It rejects if the request is invalid, if onChange fails, or if no replica has answered for retryTimeoutMs.
   */
  followVerdicts(wallets: readonly string[], policy: Policy, options: FollowOptions): Promise<void> {
    return followVerdicts(createBatchOpener(this.#transport, policy), wallets, options);
  }

  /** Returns a verdict of any kind, signed by a majority of the replicas. Pass the certificate to verifyCertificate. */
  async certifyVerdict(
    wallet: string,
    policy: Policy,
    options?: CallOptions,
  ): Promise<{ verdict: Verdict; certificate: Certificate }> {
    const { verdict, certificate } = await this.certificates.certifyVerdict({ wallet, policy }, options);
    return { verdict: requireField(verdict, "verdict"), certificate: requireField(certificate, "certificate") };
  }
}
