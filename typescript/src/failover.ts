import type { DescMessage, DescMethodStreaming, DescMethodUnary, MessageInitShape } from "@bufbuild/protobuf";
import { MethodOptions_IdempotencyLevel } from "@bufbuild/protobuf/wkt";
import { Code, ConnectError, type Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { convertError, getWriteOutcome, RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { RegistryService } from "./generated/bcr/v1/registry_pb.js";

const maxBackoffMs = 500;
const timeoutGrowthFactor = 1.5;
const maxStreamTimeoutMs = 60_000;
/** About 1 Mbit/s. */
const minUploadBytesPerMs = 128;

export interface FailoverOptions {
  /** Bounds a call's first attempt, and grows by half after each timeout. Uploading members adds to it. Default 3 s. */
  attemptTimeoutMs?: number;
  /** The time after which a call that has tried every URL starts no further attempt. Default 15 s. */
  retryTimeoutMs?: number;
  fetch?: typeof fetch;
}

/** A Connect transport that stays with one of several servers until it fails, and resends unary calls to the next. */
export class FailoverTransport implements Transport {
  readonly #servers: { url: string; transport: Transport }[];
  readonly #attemptTimeoutMs: number;
  readonly #retryTimeoutMs: number;
  #currentIndex: number;

  constructor(urls: readonly string[], { attemptTimeoutMs = 3000, retryTimeoutMs = 15_000, fetch }: FailoverOptions) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\//.test(url))) {
      throw new RegistryError(Reason.INVALID_ARGUMENT, `expected one or more http or https URLs, got ${JSON.stringify(urls)}`);
    }
    this.#servers = urls.map((url) => ({
      url,
      transport: createConnectTransport({ baseUrl: url, useBinaryFormat: true, fetch }),
    }));
    this.#attemptTimeoutMs = attemptTimeoutMs;
    this.#retryTimeoutMs = retryTimeoutMs;
    this.#currentIndex = Math.floor(Math.random() * urls.length);
  }

  get currentUrl(): string {
    return this.#servers[this.#currentIndex].url;
  }

  /** Yields the server of each attempt, round-robin, with a backoff after each round. */
  async *#iterateServers(signal?: AbortSignal) {
    const serverCount = this.#servers.length;
    for (let index = this.#currentIndex, attemptCount = 1; ; attemptCount++) {
      signal?.throwIfAborted();
      yield { ...this.#servers[index], hasTriedAll: attemptCount >= serverCount };
      const nextIndex = (index + 1) % serverCount;
      if (this.#currentIndex === index) this.#currentIndex = nextIndex;
      index = nextIndex;
      if (attemptCount % serverCount === 0) await sleepForBackoff();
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
    const retryDeadline = performance.now() + this.#retryTimeoutMs;
    const { provenMembers } = input as { provenMembers?: Uint8Array };
    let timeoutMs = this.#attemptTimeoutMs + (provenMembers?.length ?? 0) / minUploadBytesPerMs;
    let mayBeApplied = false;
    let lastFailure!: RegistryError;
    for await (const { url, transport, hasTriedAll } of this.#iterateServers(signal)) {
      const startTime = performance.now();
      try {
        const attemptTimeoutMs = Math.max(Math.ceil(Math.min(timeoutMs, callDeadline - startTime)), 1);
        return await transport.unary(method, signal, attemptTimeoutMs, header, input);
      } catch (error) {
        signal?.throwIfAborted();
        const { failure, isRefusal } = convertError(error, url);
        lastFailure = failure;
        mayBeApplied ||= isWrite && !isRefusal;
        if (ConnectError.from(error).code === Code.DeadlineExceeded) timeoutMs *= timeoutGrowthFactor;
      }
      const now = performance.now();
      if (!lastFailure.retryable || now >= callDeadline || (hasTriedAll && now >= retryDeadline)) break;
    }
    throw mayBeApplied ? getWriteOutcome(lastFailure) : lastFailure;
  }

  /** Opens a stream on the current server, without failover. */
  stream<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodStreaming<Input, Output>,
    signal: AbortSignal | undefined,
    timeoutMs: number | undefined,
    header: HeadersInit | undefined,
    input: AsyncIterable<MessageInitShape<Input>>,
  ) {
    return this.#servers[this.#currentIndex].transport.stream(method, signal, timeoutMs, header, input);
  }

  /**
   * Yields the messages of an endless stream with heartbeats. If it ends, fails or is silent for the attempt timeout,
   * openStream is called again for the next server.
   */
  async *followStream<Response>(
    openStream: (transport: Transport, signal: AbortSignal) => AsyncIterable<Response>,
    { signal, onRetry }: RetryOptions,
  ): AsyncGenerator<Response> {
    let timeoutMs = this.#attemptTimeoutMs;
    for await (const { url, transport } of this.#iterateServers(signal)) {
      const attempt = new AbortController();
      const abortAttempt = () => attempt.abort();
      const expireAttempt = () => {
        attempt.abort(new Error(`the stream was silent for ${Math.round(timeoutMs)} ms`));
        timeoutMs = Math.min(timeoutMs * timeoutGrowthFactor, maxStreamTimeoutMs);
      };
      signal?.addEventListener("abort", abortAttempt);
      let timer = setTimeout(expireAttempt, timeoutMs);
      try {
        for await (const response of openStream(transport, attempt.signal)) {
          clearTimeout(timer);
          yield response;
          timeoutMs = this.#attemptTimeoutMs;
          timer = setTimeout(expireAttempt, timeoutMs);
        }
        throw new Error("the stream ended");
      } catch (error) {
        signal?.throwIfAborted();
        const { failure } = convertError(error, url);
        if (!failure.retryable) throw failure;
        onRetry?.(failure);
      } finally {
        clearTimeout(timer);
        signal?.removeEventListener("abort", abortAttempt);
        abortAttempt();
      }
    }
  }
}

/** The options of an operation that retries through an outage of any length. */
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
  return new Promise((resolve) => setTimeout(resolve, (maxBackoffMs * (1 + Math.random())) / 2));
}
