import type { Interceptor, Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { isProxyRefusal, ProxyRefusal } from "./errors.js";
import { trimSlash } from "./url-list.js";

/** How long calls avoid a server after it has failed. It then gets one call for each such period until it answers. */
const failurePenaltyMs = 2000;
/** The silence after which a server is probed, and the further silence after which the others are. */
export const probeDelayMs = 150;
/** The time that a server has to answer a probe after the first of the others has. */
const probeTimeoutMs = 200;
const maxProbeDurationMs = 3000;
/** Exceeds the timeout of a probe and a round of attempts. */
const lateAnswerLifetimeMs = 10_000;

/** The times are values of performance.now. */
export interface Server {
  readonly url: string;
  readonly transport: Transport;
  attemptCount: number;
  /** 0 unless the server has failed since its last answer. */
  avoidedUntil: number;
  heardAt: number;
  /** The start of the last round of probes that the server did not answer. */
  silentAt: number;
  /** The probe in progress, which all waiting attempts share. It resolves to true if the server is silent. */
  probe?: Promise<boolean>;
}

/** Selects the server of each attempt, and tells a silent server from one that is working on a slow request. */
export class ServerSet {
  readonly #servers: Server[];
  readonly fetch: typeof fetch;
  /** What each request names. A Binder sets them. */
  registryId?: string;
  epoch?: bigint;
  /** The server that wins a tie, so that sequential calls stay with it. */
  current: Server;

  constructor(urls: readonly string[], customFetch?: typeof fetch, registryId?: string) {
    this.registryId = registryId;
    // Neither mode follows a redirect, but under Connect's "error", Node.js ignores an abort after a garbage collection.
    this.fetch = (input, init) =>
      (customFetch ?? fetch)(input, init?.redirect === "error" ? { ...init, redirect: "manual" } : init);
    this.#servers = urls.map((url) => ({
      url,
      transport: this.createTransport(url),
      attemptCount: 0,
      avoidedUntil: 0,
      heardAt: -Infinity,
      silentAt: -Infinity,
    }));
    this.current = this.#servers[Math.floor(Math.random() * urls.length)];
  }

  /** Returns a transport to url, which passes the size of each received part of a successful response to onData. */
  createTransport(url: string, onData?: (byteCount: number) => void): Transport {
    const setIdentity: Interceptor = (next) => (request) => {
      if (this.registryId) request.header.set("Bcr-Registry-Id", this.registryId);
      if (this.epoch) request.header.set("Bcr-Registry-Epoch", String(this.epoch));
      return next(request);
    };
    return this.createUnboundTransport(url, [setIdentity], onData);
  }

  /** Returns a transport whose requests name no registry, unless interceptors do. */
  createUnboundTransport(url: string, interceptors: Interceptor[] = [], onData?: (byteCount: number) => void): Transport {
    return createConnectTransport({
      baseUrl: url,
      useBinaryFormat: true,
      interceptors,
      fetch: async (input, init) => {
        const response = await this.#fetchFromApi(url, input, init);
        return onData ? reportDownload(response, onData) : response;
      },
    });
  }

  async #fetchFromApi(serverUrl: string, input: RequestInfo | URL, init?: RequestInit): Promise<Response> {
    const response = await this.fetch(input, init);
    if (!isProxyRefusal(response)) return response;
    response.body?.cancel().catch(() => {});
    throw new ProxyRefusal(serverUrl, response.status);
  }

  get size(): number {
    return this.#servers.length;
  }

  /** Returns the server outside excluded with the fewest attempts in flight, and an avoided one only if there is no other. */
  selectServer(excluded: ReadonlySet<Server>): { server: Server; isAvoided: boolean } {
    const now = performance.now();
    const firstIndex = this.#servers.indexOf(this.current);
    const candidates = [...this.#servers.slice(firstIndex), ...this.#servers.slice(0, firstIndex)].filter(
      (candidate) => !excluded.has(candidate),
    );
    const working = candidates.filter((candidate) => candidate.avoidedUntil <= now);
    const isAvoided = working.length === 0;
    const server = (isAvoided ? candidates : working).reduce((best, next) =>
      next.attemptCount < best.attemptCount ? next : best,
    );
    if (server.avoidedUntil > 0 && !isAvoided) recordFailure(server);
    if (excluded.has(this.current) || this.current.avoidedUntil > now) this.current = server;
    return { server, isAvoided };
  }

  /** Reports whether no server has sent anything since time. */
  isSilentSince(time: number): boolean {
    return this.#servers.every((server) => server.heardAt < time);
  }

  /** Returns the servers that have sent nothing since a round of probes within the last failurePenaltyMs. */
  listKnownSilent(): Server[] {
    const now = performance.now();
    return this.#servers.filter((server) => now - server.silentAt < failurePenaltyMs && server.heardAt < server.silentAt);
  }

  /**
   * Aborts attempt if server sends nothing for delayMs and then fails a probe. The result stops the monitoring. A retry spares a
   * server that has answered late: that one may be farther away than a near one that answers probes but has no quorum.
   */
  abortOnSilence(server: Server, attempt: AbortController, delayMs: number, isRetry: boolean): () => void {
    let isStopped = this.size === 1;
    const checkServer = async () => {
      if (!isStopped && !(isRetry && hasAnsweredLate(server)) && performance.now() - server.heardAt >= delayMs) {
        server.probe ??= this.#probeServers(server).finally(() => {
          server.probe = undefined;
        });
        if ((await server.probe) && !isStopped) attempt.abort(new Error("it is silent while others answer"));
      }
      if (!isStopped) timer = setTimeout(checkServer, probeDelayMs);
    };
    let timer = setTimeout(checkServer, delayMs + 1);
    return () => {
      isStopped = true;
      clearTimeout(timer);
    };
  }

  /** If suspect is silent while another answers, this records a failure of every silent server, so that no call tries them in turn. */
  async #probeServers(suspect: Server): Promise<boolean> {
    const startTime = performance.now();
    this.#sendProbe(suspect).catch(() => {});
    await sleep(probeDelayMs);
    if (suspect.heardAt >= startTime) return false;
    const roundTime = performance.now();
    const isSilent = (server: Server) => server.heardAt < roundTime;
    try {
      await Promise.any(this.#servers.filter((server) => server !== suspect).map((server) => this.#sendProbe(server)));
    } catch {
      return false;
    }
    await sleep(probeTimeoutMs);
    if (!isSilent(suspect)) return false;
    for (const server of this.#servers.filter(isSilent)) {
      server.silentAt = roundTime;
      recordFailure(server);
    }
    return true;
  }

  async #sendProbe(server: Server): Promise<void> {
    const signal = AbortSignal.timeout(maxProbeDurationMs);
    await this.fetch(`${trimSlash(server.url)}/readyz`, { method: "HEAD", mode: "no-cors", cache: "no-store", signal });
    server.heardAt = performance.now();
  }
}

function reportDownload(response: Response, onData: (byteCount: number) => void): Response {
  if (response.status !== 200 || !response.body) return response;
  const counter = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, controller) {
      onData(chunk.length);
      controller.enqueue(chunk);
    },
  });
  return new Response(response.body.pipeThrough(counter), response);
}

/** Reports whether server missed a round of probes within the last lateAnswerLifetimeMs, and has answered since. */
function hasAnsweredLate(server: Server): boolean {
  return performance.now() - server.silentAt < lateAnswerLifetimeMs && server.heardAt >= server.silentAt;
}

export function recordAnswer(server: Server): void {
  server.heardAt = performance.now();
  server.avoidedUntil = 0;
}

export function recordFailure(server: Server): void {
  server.avoidedUntil = performance.now() + failurePenaltyMs;
}

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}
