import { create, fromJson, type JsonValue } from "@bufbuild/protobuf";
import { type CallOptions, createClient, type Client as ServiceClient } from "@connectrpc/connect";
import { readInBatches } from "./client.js";
import { mergeChainStreams } from "./combined-follow.js";
import { combineParts, createUnavailablePart, getMaxLagMs, partTimeoutMs, type RequiredChain } from "./combined-rule.js";
import { exceedsLimit, RegistryError, requireField } from "./errors.js";
import { type FailoverOptions, FailoverTransport } from "./failover.js";
import { createBatchOpener, type FollowOptions, followVerdicts } from "./follow.js";
import {
  type Certificate,
  CertificateService,
  type CombinedCertificate,
  CombinedCertificateSchema,
} from "./generated/bcr/v1/certificate_pb.js";
import { GetCombinedVerdictRequestSchema } from "./generated/bcr/v1/combined_pb.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { RegistryService } from "./generated/bcr/v1/registry_pb.js";
import { type CombinedSummary, type Summary, SummaryPartSchema } from "./generated/bcr/v1/summary_pb.js";
import { type CombinedVerdict, type Verdict, VerdictKind, type VerdictPart } from "./generated/bcr/v1/verdict_pb.js";
import { type Chain, findChain } from "./genesis.js";
import { listOutlineIndexes, packWallets, refineClasses } from "./outlines.js";
import { applyLocalClock, compactPolicy } from "./policy.js";
import { checkVerdictBatch } from "./response-check.js";
import { combineSummaryParts } from "./summary.js";

/** Bounds the reads of a chain for one combined verdict. */
const maxReadRounds = 3;
/** A replica's limit for the outlines of packed wallets. */
const maxOutlineBatchSize = 32_000;

/** Parses the output of `bcr policy requirements`. */
export function parseRequirements(json: JsonValue): RequiredChain[] {
  return fromJson(GetCombinedVerdictRequestSchema, json).requirements.map(({ chain, registryId, policy }) => {
    if (!policy) throw new RegistryError(Reason.INVALID_ARGUMENT, `the requirement of the chain ${chain} has no policy`);
    return { chain, registryId, policy };
  });
}

interface ChainReader extends RequiredChain {
  chainId: bigint;
  transport: FailoverTransport;
  registry: ServiceClient<typeof RegistryService>;
  certificates: ServiceClient<typeof CertificateService>;
}

interface PartResponse {
  commitIndex: bigint;
  /** Empty if there are summaries. */
  verdicts: Verdict[];
  summaries?: Summary[];
  /** If set, it has the index of each wallet in verdicts. */
  outlineIndexes?: ArrayLike<number>;
  certificate?: Certificate;
}

type PartReader = (reader: ChainReader, chainIndex: number) => Promise<PartResponse>;

/** The latest response of a chain. With a failure, only its EVENTS_FOUND verdicts count. */
interface PartResult {
  response?: PartResponse;
  failure?: Error;
  /** The value of performance.now at which the response is older than max_lag. */
  expiryTime?: number;
}

/**
 * Gives a lender one verdict for several chains. Every verdict has a part for each requirement. A chain that is silent, refuses the
 * request, or answers for another chain or wallet gets an UNKNOWN part with the reason CHAIN_UNAVAILABLE. A call rejects only if its
 * arguments are invalid, its signal aborts, or every chain refuses it.
 */
export class CombinedClient {
  readonly #readers: ChainReader[];
  readonly #retryTimeoutMs?: number;

  /** chains gives only the URLs of the required registries. By default a chain is silent after 5 s for one wallet, and 15 s for several. */
  constructor(
    chains: readonly Chain[],
    requirements: readonly RequiredChain[],
    options: Omit<FailoverOptions, "registryId"> = {},
  ) {
    if (requirements.length === 0 || new Set(requirements.map(({ chain }) => chain)).size < requirements.length) {
      throw new RegistryError(Reason.INVALID_ARGUMENT, "requirements must have at least one chain, and repeat none");
    }
    this.#retryTimeoutMs = options.retryTimeoutMs;
    this.#readers = requirements.map((required) => {
      const { registryId, chainId, replicaUrls } = findChain(chains, required);
      const transport = new FailoverTransport("replica", replicaUrls, { ...options, registryId });
      const [registry, certificates] = [createClient(RegistryService, transport), createClient(CertificateService, transport)];
      return { ...required, policy: compactPolicy(required.policy), registryId, chainId, transport, registry, certificates };
    });
  }

  /** A linearizable read of each chain, with ages on the local clock. */
  async getVerdict(wallet: string, options?: CallOptions): Promise<CombinedVerdict> {
    const results = await this.#readParts([wallet], options, async ({ registry, policy }) => {
      const request = { wallet, policy: applyLocalClock(policy), omitFullGapTerms: true };
      const { commitIndex, verdict } = await registry.getVerdict(request, this.#addPartTimeout(options));
      return { commitIndex, verdicts: [requireField(verdict, "verdict")] };
    });
    return this.#combineResults(results, wallet, 0);
  }

  /** getVerdict for any number of wallets, in their order. A chain that fails a batch is unavailable for the later ones. */
  getVerdicts(wallets: readonly string[], options?: CallOptions): Promise<CombinedVerdict[]> {
    const outages: (Error | undefined)[] = [];
    return readInBatches(wallets, async (batch) => {
      const results = await this.#readBatch(batch, false, outages, options);
      return batch.map((wallet, index) => this.#combineResults(results, wallet, index));
    });
  }

  /** getVerdicts without any wallet, coverage and finalHeight. Wallets with the same result share one object, so it is much faster. */
  getOutlines(wallets: readonly string[], options?: CallOptions): Promise<CombinedVerdict[]> {
    const outages: (Error | undefined)[] = [];
    const readOutlines = async (batch: string[]) => {
      const results = await this.#readBatch(batch, true, outages, options);
      const [classes, outlines] = [new Uint32Array(batch.length), [] as CombinedVerdict[]];
      for (const { response } of results) refineClasses(classes, response?.outlineIndexes ?? []);
      return batch.map((_, index) => (outlines[classes[index]] ??= this.#combineResults(results, "", index)));
    };
    return readInBatches(wallets, readOutlines, maxOutlineBatchSize);
  }

  /** outages has, by chain, the retryable failure of an earlier batch of the book. It records those of this batch. */
  async #readBatch(batch: string[], outline: boolean, outages: (Error | undefined)[], options?: CallOptions) {
    const packed = packWallets(batch);
    const walletFields = outline ? packed : { wallets: batch };
    const results = await this.#readValidParts(batch, options, async ({ registry, policy }, chainIndex) => {
      if (outages[chainIndex]) throw outages[chainIndex];
      const response = await registry.batchGetVerdicts({ ...walletFields, policy: applyLocalClock(policy), outline }, options);
      const { commitIndex, verdicts, outlines } = response;
      return outline
        ? { commitIndex, verdicts: outlines, outlineIndexes: listOutlineIndexes(response) }
        : { commitIndex, verdicts };
    });
    for (const [chainIndex, { failure }] of results.entries()) {
      if (failure instanceof RegistryError && failure.retryable) outages[chainIndex] = failure;
    }
    return results;
  }

  /** Has each chain sign its part. Pass the certificate to verifyCombinedCertificate. It is absent if a part is CHAIN_UNAVAILABLE. */
  async certifyVerdict(
    wallet: string,
    options?: CallOptions,
  ): Promise<{ verdict: CombinedVerdict; certificate?: CombinedCertificate }> {
    const results = await this.#readParts([wallet], options, async ({ certificates, policy }) => {
      const response = await certificates.certifyVerdict({ wallet, policy }, this.#addPartTimeout(options));
      return { ...response, verdicts: [requireField(response.verdict, "verdict")] };
    });
    const parts = results.flatMap(({ response, failure }) => (!failure && response?.certificate) || []);
    const certificate = parts.length === results.length ? create(CombinedCertificateSchema, { parts }) : undefined;
    return { verdict: this.#combineResults(results, wallet, 0), certificate };
  }

  /** Returns the sum over all chains for any number of wallets. Unlike a verdict, it rejects if a chain gives no summary. */
  getSummaries(wallets: readonly string[], options?: CallOptions): Promise<CombinedSummary[]> {
    return readInBatches(wallets, async (batch) => {
      const results = await this.#readParts(batch, options, async ({ registry, policy }) => ({
        ...(await registry.getSummaries({ wallets: batch, policy: applyLocalClock(policy) }, options)),
        verdicts: [],
      }));
      return batch.map((_, walletIndex) => this.#combineSummaries(results, walletIndex));
    });
  }

  /** Has each chain sign its part of a summary. Pass the certificate to verifyCombinedSummary. */
  async certifySummary(
    wallet: string,
    options?: CallOptions,
  ): Promise<{ summary: CombinedSummary; certificate: CombinedCertificate }> {
    const results = await this.#readParts([wallet], options, async ({ certificates, policy }) => {
      const response = await certificates.certifySummary({ wallet, policy }, options);
      return { ...response, verdicts: [], summaries: [requireField(response.summary, "summary")] };
    });
    const parts = results.flatMap(({ response }) => response?.certificate ?? []);
    return { summary: this.#combineSummaries(results, 0), certificate: create(CombinedCertificateSchema, { parts }) };
  }

  #combineSummaries(results: PartResult[], walletIndex: number): CombinedSummary {
    const parts = results.map(({ response, failure }, chainIndex) => {
      const { chain, registryId } = this.#readers[chainIndex];
      if (failure) {
        const reason = failure instanceof RegistryError && !failure.retryable ? failure.reason : Reason.UNAVAILABLE;
        throw new RegistryError(reason, `the registry of the chain ${chain} gave no summary: ${failure.message.slice(0, 400)}`);
      }
      return create(SummaryPartSchema, {
        chain,
        registryId,
        commitIndex: response?.commitIndex,
        summary: response?.summaries?.[walletIndex],
      });
    });
    return combineSummaryParts(parts);
  }

  /**
   * Client.followVerdicts for the combined verdicts, with one cursor for each wallet. Each change names its chain and has all parts.
   * A chain that confirms nothing for 5 s is CHAIN_UNAVAILABLE, and the others' events still arrive. It rejects once the streams of all
   * chains have failed. A resumed follower can repeat the events of a wallet that it had reported.
   */
  followVerdicts(wallets: readonly string[], options: FollowOptions): Promise<void> {
    const chains = this.#readers.map((reader) => ({ ...reader, openBatch: createBatchOpener(reader.transport, reader.policy) }));
    return followVerdicts((batch) => mergeChainStreams(chains, batch, this.#retryTimeoutMs ?? 15_000), wallets, options);
  }

  #addPartTimeout(options?: CallOptions): CallOptions {
    return { ...options, timeoutMs: options?.timeoutMs || this.#retryTimeoutMs || partTimeoutMs };
  }

  #readParts(wallets: string[], options: CallOptions | undefined, read: PartReader): Promise<PartResult[]> {
    packWallets(wallets); // It validates them.
    return this.#readValidParts(wallets, options, read);
  }

  /** Reads all chains concurrently, and then again each whose response has become older than its max_lag meanwhile. */
  async #readValidParts(wallets: string[], options: CallOptions | undefined, read: PartReader): Promise<PartResult[]> {
    const results: PartResult[] = this.#readers.map(() => ({}));
    const readPart = async (chainIndex: number) => {
      const reader = this.#readers[chainIndex];
      try {
        const response = await read(reader, chainIndex);
        const answers: (Verdict | Summary)[] = response.summaries ?? response.verdicts;
        if (!response.outlineIndexes) checkVerdictBatch(wallets, answers); // The transport has checked a batch.
        const foreign = answers.find(({ chainId }) => chainId !== reader.chainId);
        if (foreign)
          throw new RegistryError(
            Reason.WRONG_REGISTRY,
            `its response is about chain ${foreign.chainId}, expected ${reader.chainId}`,
          );
        results[chainIndex] = { response, expiryTime: performance.now() + getMaxLagMs(reader.policy) };
      } catch (error) {
        results[chainIndex].failure = error as Error;
      }
    };
    let chainIndexes = [...results.keys()];
    for (let round = 0; round < maxReadRounds && chainIndexes.length > 0; round++) {
      await Promise.all(chainIndexes.map(readPart));
      options?.signal?.throwIfAborted();
      const oversized = results.find(({ failure }) => exceedsLimit(failure));
      if (oversized && wallets.length > 1) throw oversized.failure;
      if (results.every(isRefused)) throw results[0].failure;
      chainIndexes = [...results.keys()].filter((chainIndex) => isExpired(results[chainIndex]));
    }
    for (const chainIndex of chainIndexes) {
      const message = `each of its ${maxReadRounds} responses became older than max_lag while the other chains were read`;
      results[chainIndex].failure = new Error(message);
    }
    return results;
  }

  #combineResults(results: PartResult[], wallet: string, walletIndex: number): CombinedVerdict {
    const address = wallet.toLowerCase();
    const parts = results.map(({ response, failure }, chainIndex): VerdictPart => {
      const reader = this.#readers[chainIndex];
      const verdict = response?.verdicts[response.outlineIndexes?.[walletIndex] ?? walletIndex];
      if (failure && verdict?.kind !== VerdictKind.EVENTS_FOUND)
        return createUnavailablePart(reader, failure, address, reader.chainId);
      const { chain, registryId } = reader;
      return { $typeName: "bcr.v1.VerdictPart", chain, registryId, commitIndex: response?.commitIndex ?? 0n, verdict };
    });
    return combineParts(address, parts);
  }
}

function isRefused({ response, failure }: PartResult): boolean {
  return !response && !(failure instanceof RegistryError && failure.retryable);
}

/** A proven event does not expire. */
function isExpired({ response, failure, expiryTime = Infinity }: PartResult): boolean {
  const canExpire = response?.summaries || response?.verdicts.some(({ kind }) => kind !== VerdictKind.EVENTS_FOUND);
  return !failure && performance.now() > expiryTime && !!canExpire;
}
