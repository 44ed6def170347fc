import type { DescMessage, DescMethodStreaming, DescMethodUnary, MessageInitShape } from "@bufbuild/protobuf";
import { MethodOptions_IdempotencyLevel } from "@bufbuild/protobuf/wkt";
import { Code, ConnectError, type Transport, type UnaryResponse } from "@connectrpc/connect";
import { Binder, type ServerRole } from "./binder.js";
import { convertError, getWriteOutcome, ProxyRefusal, RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { RegistryService } from "./generated/bcr/v1/registry_pb.js";
import { SourceService } from "./generated/bcr/v1/source_pb.js";
import { type Verdict, VerdictReason } from "./generated/bcr/v1/verdict_pb.js";
import { checkResponse } from "./response-check.js";
import { probeDelayMs, recordAnswer, recordFailure, type Server, ServerSet, sleep } from "./servers.js";
import { UploadQueue } from "./upload-queue.js";

const maxBackoffMs = 200;
const timeoutGrowthFactor = 1.5;
const maxStreamTimeoutMs = 60_000;
/** Exceeds the heartbeat interval of a stream. */
const streamProbeDelayMs = 750;
/** About 1 Mbit/s. */
const minUploadBytesPerMs = 128;
/** A download from a source that sustains this rate does not time out. */
const minDownloadBytesPerMs = 1;
/** A longer upload is not cut off at the retry timeout, because it could then never finish on a slow link. */
const maxBoundedUploadMs = 1000;

export interface FailoverOptions {
  /** Bounds a call's first attempt, and grows by half after each timeout. Uploads and downloads from a source add to it. Default 3 s. */
  attemptTimeoutMs?: number;
  /**
   * The time after which a call, or a stream without a response, starts no further attempt. Default 15 s. A call first tries
   * every URL if it uploads over 128 kB of members. So does one for which this is at most attemptTimeoutMs, until two attempts
   * have timed out, or one while every server was silent.
   */
  retryTimeoutMs?: number;
  fetch?: typeof fetch;
  /**
   * A replica of another registry refuses every call with Reason.WRONG_REGISTRY, except those for its status. Every call fails so
   * if two URLs serve different registries or epochs. Without registryId, calls also fail with Reason.UNAVAILABLE until each URL
   * has answered once, or is the client URL of a member according to one that has.
   */
  registryId?: string;
}

/** A Connect transport that spreads concurrent calls over several servers, and resends a unary call to another after a failure. */
export class FailoverTransport implements Transport {
  readonly #servers: ServerSet;
  readonly #binder: Binder;
  readonly #uploads = new UploadQueue();
  readonly #attemptTimeoutMs: number;
  readonly #retryTimeoutMs: number;

  constructor(
    role: ServerRole,
    urls: readonly string[],
    { attemptTimeoutMs = 3000, retryTimeoutMs = 15_000, fetch, registryId }: FailoverOptions,
  ) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\//.test(url))) {
      throw new RegistryError(Reason.INVALID_ARGUMENT, `expected one or more http or https URLs, got ${JSON.stringify(urls)}`);
    }
    this.#servers = new ServerSet(urls, fetch, registryId);
    this.#binder = new Binder(this.#servers, role, {
      urls,
      retryTimeoutMs,
      silenceTimeoutMs: Math.max(attemptTimeoutMs, retryTimeoutMs),
    });
    this.#attemptTimeoutMs = attemptTimeoutMs;
    this.#retryTimeoutMs = retryTimeoutMs;
  }

  get serverCount(): number {
    return this.#servers.size;
  }

  get currentUrl(): string {
    return this.#servers.current.url;
  }

  /**
   * Yields the attempts of one call, in rounds that try each server once, with a backoff after each round. While lacksQuorum
   * returns true, the rounds skip the servers that are known to be silent. An election would otherwise end while the call waits for one.
   */
  async *#iterateAttempts(silenceMs: number, signal?: AbortSignal, lacksQuorum = () => false) {
    const triedServers = new Set<Server>();
    const skipSilentServers = (lastServer: Server) => {
      const silentServers = lacksQuorum() ? this.#servers.listKnownSilent() : [];
      // A round needs one server, even if all are silent.
      for (const silent of silentServers)
        if (silent !== lastServer || silentServers.length < this.#servers.size) triedServers.add(silent);
    };
    let wasSilent = false;
    for (let isRetry = false; ; isRetry = true) {
      signal?.throwIfAborted();
      const { server, isAvoided } = this.#servers.selectServer(triedServers);
      const endsRound = triedServers.add(server).size === this.#servers.size;
      const attempt = new AbortController();
      const abortAttempt = () => attempt.abort();
      // Hosts that fail together do not fail at the same instant, so the next one is probed sooner.
      const delayMs = silenceMs - (wasSilent || lacksQuorum() ? probeDelayMs : 0);
      const stopMonitoring = this.#servers.abortOnSilence(server, attempt, delayMs, isRetry);
      signal?.addEventListener("abort", abortAttempt);
      server.attemptCount++;
      try {
        yield { server, attempt, isAvoided, endsRound, triedServers };
      } finally {
        server.attemptCount--;
        wasSilent = attempt.signal.aborted;
        signal?.removeEventListener("abort", abortAttempt);
        stopMonitoring();
        abortAttempt();
      }
      skipSilentServers(server);
      if (triedServers.size === this.#servers.size) {
        triedServers.clear();
        await sleepForBackoff();
        skipSilentServers(server);
      }
    }
  }

  /** callTimeoutMs bounds all attempts together. */
  async unary<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodUnary<Input, Output>,
    signal: AbortSignal | undefined,
    callTimeoutMs: number | undefined,
    header: HeadersInit | undefined,
    input: MessageInitShape<Input>,
  ) {
    const isWrite = method.parent === RegistryService && method.idempotency !== MethodOptions_IdempotencyLevel.NO_SIDE_EFFECTS;
    const callDeadline = performance.now() + (callTimeoutMs || Infinity);
    const startTime = performance.now();
    const retryDeadline = startTime + this.#retryTimeoutMs;
    const { provenMembers } = input as { provenMembers?: Uint8Array };
    const uploadMs = (provenMembers?.length ?? 0) / minUploadBytesPerMs;
    let timeoutMs = this.#attemptTimeoutMs + uploadMs;
    let mayBeApplied = false;
    let lastFailure!: RegistryError;
    let hasTriedEnough = false;
    let hasTimedOut = false;
    let timeoutCount = 0;
    const isBounded = this.#retryTimeoutMs > this.#attemptTimeoutMs && uploadMs <= maxBoundedUploadMs;
    // The refusal of a proxy or a source holds only for its own URL.
    const refusingServers = new Set<Server>();
    // Only its own replica may be cut off from the attestors, so the rest of the round looks for a better response.
    let unconfirmed: UnaryResponse<Input, Output> | undefined;
    let lackedQuorum = false;
    await this.#binder.waitForBinding(signal, callTimeoutMs);
    const attempts = this.#iterateAttempts(probeDelayMs + uploadMs, signal, () => lackedQuorum && !unconfirmed);
    for await (const { server, attempt, isAvoided, endsRound } of attempts) {
      if (unconfirmed && isAvoided) break;
      hasTriedEnough ||= endsRound;
      // After any other failure the attempt keeps its timeout, so that a slow refusal does not become an unknown outcome.
      const deadline = isBounded && hasTimedOut ? Math.min(callDeadline, retryDeadline) : callDeadline;
      const sentEpoch = this.#servers.epoch;
      try {
        if (!refusingServers.has(server)) {
          const attemptTimeoutMs = Math.max(Math.ceil(Math.min(timeoutMs, deadline - performance.now())), 1);
          const response =
            method.parent === SourceService
              ? await this.#callSource(server, attempt, attemptTimeoutMs, (transport) =>
                  transport.unary(method, attempt.signal, getRemainingMs(callDeadline), header, input),
                )
              : await server.transport.unary(method, attempt.signal, attemptTimeoutMs, header, input);
          checkResponse(input, response.message);
          recordAnswer(server);
          if (!hasUnconfirmedVerdict(response.message)) return response;
          unconfirmed = response;
        }
      } catch (error) {
        signal?.throwIfAborted();
        const { failure: reported, isRefusal } = convertError(error, server.url);
        const failure = await this.#binder.reviewFailure(reported, sentEpoch);
        mayBeApplied ||= isWrite && !isRefusal;
        if (!failure.retryable && (failure instanceof ProxyRefusal || method.parent === SourceService))
          refusingServers.add(server);
        const isFinal = refusingServers.has(server) ? refusingServers.size === this.#servers.size : !failure.retryable;
        if (isFinal || failure.retryable || !lastFailure) lastFailure = failure;
        if (isFinal) break;
        lackedQuorum ||= failure.reason === Reason.NO_QUORUM;
        if (failure.reason !== Reason.OVERLOADED) recordFailure(server);
        hasTimedOut = ConnectError.from(error).code === Code.DeadlineExceeded;
        if (hasTimedOut) {
          timeoutMs *= timeoutGrowthFactor;
          timeoutCount++;
          // Each further server would cost a longer timeout, and the probes have shown whether any of them answers.
          hasTriedEnough ||= uploadMs <= maxBoundedUploadMs && (timeoutCount > 1 || this.#servers.isSilentSince(startTime));
        }
      }
      const now = performance.now();
      if ((unconfirmed && endsRound) || now >= callDeadline || ((isBounded || hasTriedEnough) && now >= retryDeadline)) break;
    }
    if (unconfirmed) return unconfirmed;
    throw mayBeApplied ? getWriteOutcome(lastFailure) : lastFailure;
  }

  /** Aborts attempt after timeoutMs. Received bytes postpone that, to at most timeoutMs after the last one. */
  async #callSource<Result>(
    server: Server,
    attempt: AbortController,
    timeoutMs: number,
    call: (transport: Transport) => Promise<Result>,
  ): Promise<Result> {
    const expireAttempt = () => attempt.abort(new ConnectError("the operation timed out", Code.DeadlineExceeded));
    let deadline = performance.now() + timeoutMs;
    let timer = setTimeout(expireAttempt, timeoutMs);
    const extendDeadline = (byteCount: number) => {
      if (attempt.signal.aborted) return;
      server.heardAt = performance.now();
      deadline = Math.min(deadline + byteCount / minDownloadBytesPerMs, server.heardAt + timeoutMs);
      clearTimeout(timer);
      timer = setTimeout(expireAttempt, Math.max(deadline - server.heardAt, 0));
    };
    try {
      return await call(this.#servers.createTransport(server.url, extendDeadline));
    } finally {
      clearTimeout(timer);
    }
  }

  /** Opens a stream on the current server, without failover. */
  async stream<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodStreaming<Input, Output>,
    signal: AbortSignal | undefined,
    timeoutMs: number | undefined,
    header: HeadersInit | undefined,
    input: AsyncIterable<MessageInitShape<Input>>,
  ) {
    await this.#binder.waitForBinding(signal, timeoutMs);
    return this.#servers.current.transport.stream(method, signal, timeoutMs, header, input);
  }

  /**
   * Yields the messages of an endless stream with heartbeats. If it ends, fails or is silent for the attempt timeout,
   * openStream is called again for the next server. It throws once, for the retry timeout, no stream has lasted or had a
   * response that isProgress accepts. requestBytes is the approximate size of each request.
   */
  async *followStream<Response>(
    openStream: (transport: Transport, signal: AbortSignal) => AsyncIterable<Response>,
    { signal, onRetry }: RetryOptions,
    isProgress: (response: Response) => boolean,
    requestBytes: number,
  ): AsyncGenerator<{ response: Response; switchServer(): void }> {
    await this.#binder.waitForBinding(signal);
    let timeoutMs = this.#attemptTimeoutMs;
    let stalledMs = 0;
    let waitStart = performance.now();
    /** Extends the wait for a first response. It is positive while the stream has a slot of #uploads. */
    let uploadMs = 0;
    let isStarting = true;
    // A wait adds at most its timeout, because any excess is a pause of this process.
    const endWait = () => {
      stalledMs += Math.min(performance.now() - waitStart, timeoutMs + uploadMs + maxBackoffMs);
      waitStart = performance.now();
    };
    const endUpload = (isOpened: boolean, isQuick: boolean) => {
      endWait();
      if (uploadMs > 0) this.#uploads.releaseSlot(isOpened, isQuick);
      uploadMs = 0;
    };
    try {
      for await (const { server, attempt, triedServers } of this.#iterateAttempts(streamProbeDelayMs, signal)) {
        await this.#binder.waitForBinding(signal); // Another call may have found that the URLs no longer agree.
        const sentEpoch = this.#servers.epoch;
        let isOpened = false;
        let hasTimedOut = false;
        const expireAttempt = () => {
          hasTimedOut = !isOpened;
          attempt.abort(new Error(`the stream was silent for ${Math.round(timeoutMs)} ms`));
          if (triedServers.size === this.#servers.size) timeoutMs = Math.min(timeoutMs * timeoutGrowthFactor, maxStreamTimeoutMs);
        };
        let timer = setTimeout(expireAttempt, timeoutMs + uploadMs);
        const openTime = performance.now();
        let isSwitching = false;
        const switchServer = () => {
          isSwitching = true;
        };
        try {
          for await (const response of openStream(server.transport, attempt.signal)) {
            clearTimeout(timer);
            recordAnswer(server);
            isOpened = true;
            isStarting = false;
            endUpload(true, performance.now() - openTime < this.#attemptTimeoutMs / 4);
            if (isProgress(response) || performance.now() - openTime > this.#retryTimeoutMs) stalledMs = 0;
            yield { response, switchServer };
            timeoutMs = this.#attemptTimeoutMs;
            waitStart = performance.now();
            if (isSwitching) break;
            if (performance.now() - openTime > this.#retryTimeoutMs) triedServers.clear();
            triedServers.add(server);
            timer = setTimeout(expireAttempt, timeoutMs);
          }
          if (!isSwitching) throw new Error("the stream ended");
        } catch (error) {
          signal?.throwIfAborted();
          const failure = await this.#binder.reviewFailure(convertError(error, server.url).failure, sentEpoch);
          endUpload(false, false);
          if (!(failure.retryable || failure instanceof ProxyRefusal) || stalledMs >= this.#retryTimeoutMs) throw failure;
          onRetry?.(failure);
          if (hasTimedOut) {
            const queuedMs = await this.#uploads.acquireSlot(this.#retryTimeoutMs - stalledMs, isStarting, signal);
            if (queuedMs === undefined) throw failure;
            [stalledMs, waitStart, uploadMs] = [stalledMs + queuedMs, performance.now(), requestBytes / minUploadBytesPerMs];
          }
        } finally {
          clearTimeout(timer);
        }
      }
    } finally {
      endUpload(false, false);
    }
  }
}

/** Returns undefined for an infinite deadline, and otherwise at least 1. */
function getRemainingMs(deadline: number): number | undefined {
  return deadline === Infinity ? undefined : Math.max(Math.ceil(deadline - performance.now()), 1);
}

function hasUnconfirmedVerdict(response: object): boolean {
  const { verdict, verdicts = [verdict] } = response as { verdict?: Verdict; verdicts?: (Verdict | undefined)[] };
  return verdicts.some(
    (element) => element?.reason === VerdictReason.SOURCE_UNCONFIRMED || element?.reason === VerdictReason.HEAD_UNCONFIRMED,
  );
}

/** The options of an operation that retries after a failure. */
export interface RetryOptions {
  signal?: AbortSignal;
  /** Receives each failure that is followed by another attempt. */
  onRetry?(failure: RegistryError): void;
}

/** Repeats a write until it succeeds or its error is not retryable. mayBeApplied means that it was sent before. */
export async function sendUntilKnown<Response>(
  send: () => Promise<Response>,
  { onRetry }: RetryOptions,
  mayBeApplied = false,
): Promise<Response> {
  for (; ; await sleepForBackoff()) {
    try {
      return await send();
    } catch (error) {
      if (!(error instanceof RegistryError)) throw error;
      mayBeApplied ||= error.reason === Reason.OUTCOME_UNKNOWN;
      if (!error.retryable) throw mayBeApplied ? getWriteOutcome(error) : error;
      onRetry?.(error);
    }
  }
}

function sleepForBackoff(): Promise<void> {
  return sleep((maxBackoffMs * (1 + Math.random())) / 2);
}
