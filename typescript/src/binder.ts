import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { RegistryService } from "./generated/bcr/v1/registry_pb.js";
import { SourceService } from "./generated/bcr/v1/source_pb.js";
import type { ServerSet } from "./servers.js";
import { checkUrlList, type Identity, trimSlash, type UrlList } from "./url-list.js";

/** Separates the checks of a list while none of its replicas has stated its epoch. */
const recheckIntervalMs = 1000;

export type ServerRole = "replica" | "gateway" | "source";

/**
 * Keeps the requests to several URLs within one registry or source.
 *
 * No request is sent before the URLs have passed checkUrlList. Gateways and sources are checked once, because each request to
 * them names its registry or source. A request to a replica names the registry and epoch that the check found, so a replica
 * that starts later or is replaced refuses it. Such a refusal repeats the check, which follows a restore if all URLs that
 * answer agree. The registry id never changes, and the epoch never decreases.
 */
export class Binder {
  readonly #servers: ServerSet;
  readonly #role: ServerRole;
  readonly #list: Pick<UrlList, "urls" | "retryTimeoutMs" | "silenceTimeoutMs">;
  /** The highest epoch that any URL has reported, by registry id. */
  readonly #highestEpochs = new Map<string, bigint>();
  #hasPassed: boolean;
  /** The value of performance.now after which a request starts another check in the background. */
  #recheckTime = Infinity;
  #runningCheck?: Promise<void>;

  constructor(servers: ServerSet, role: ServerRole, list: Pick<UrlList, "urls" | "retryTimeoutMs" | "silenceTimeoutMs">) {
    this.#servers = servers;
    this.#role = role;
    this.#list = list;
    this.#hasPassed = list.urls.length === 1;
  }

  /** Resolves once requests may be sent. timeoutMs may be undefined or 0 for none. */
  async waitForBinding(signal?: AbortSignal, timeoutMs?: number): Promise<void> {
    if (this.#hasPassed) {
      if (performance.now() > this.#recheckTime) this.#startCheck().catch(() => {}); // The next request gets the failure.
      return;
    }
    signal?.throwIfAborted();
    const waiting = new AbortController();
    const timeout = new RegistryError(Reason.UNAVAILABLE, "the URLs did not answer within timeoutMs", { retryable: true });
    await new Promise<void>((resolve, reject) => {
      const timer = timeoutMs ? setTimeout(() => reject(timeout), timeoutMs) : undefined;
      waiting.signal.addEventListener("abort", () => clearTimeout(timer));
      signal?.addEventListener("abort", () => reject(signal.reason), { signal: waiting.signal });
      this.#startCheck().then(resolve, reject);
    }).finally(() => waiting.abort());
  }

  /** Returns the failure to act on after a request that named sentEpoch. It is retryable if the client has followed a restore. */
  async reviewFailure(failure: RegistryError, sentEpoch?: bigint): Promise<RegistryError> {
    if (failure.reason !== Reason.WRONG_REGISTRY || sentEpoch === undefined) return failure;
    try {
      await this.#startCheck();
    } catch (error) {
      return error as RegistryError;
    }
    return this.#servers.epoch === sentEpoch
      ? failure
      : new RegistryError(Reason.UNAVAILABLE, failure.message, { retryable: true });
  }

  #startCheck(): Promise<void> {
    this.#runningCheck ??= this.#checkUrls()
      .catch((error: unknown) => {
        this.#hasPassed = false;
        throw error;
      })
      .finally(() => {
        this.#runningCheck = undefined;
      });
    return this.#runningCheck;
  }

  async #checkUrls(): Promise<void> {
    const servers = this.#servers;
    const isAnchored = this.#role !== "replica" || !!servers.registryId;
    const { id, epoch = 0n } = await checkUrlList({
      ...this.#list,
      kind: this.#role === "source" ? "source" : "registry",
      isAnchored,
      fetchIdentity: (url, signal) => this.#fetchIdentity(url, signal, !isAnchored),
    });
    if (this.#role === "replica") {
      servers.registryId ||= id;
      const highestEpoch = this.#highestEpochs.get(id) ?? 0n;
      // The replicas of another registry refuse the calls themselves.
      const isBound = id !== "" && id === servers.registryId.toLowerCase();
      if (isBound && epoch < highestEpoch) {
        const message = `the URLs that answer serve epoch ${epoch} of registry ${id}, but it has been restored into epoch ${highestEpoch}`;
        throw new RegistryError(Reason.WRONG_REGISTRY, message);
      }
      servers.epoch = isBound ? epoch : undefined;
      this.#recheckTime = isBound ? Infinity : performance.now() + recheckIntervalMs;
    }
    this.#hasPassed = true;
  }

  async #fetchIdentity(url: string, signal: AbortSignal, needsMembers: boolean): Promise<Identity> {
    if (this.#role === "gateway") {
      const { headers, body } = await this.#servers.fetch(`${trimSlash(url)}/identity`, { signal, cache: "no-store" });
      await body?.cancel();
      return { id: headers.get("Bcr-Served-Id") ?? "" };
    }
    const transport = this.#servers.createUnboundTransport(url);
    if (this.#role === "source") {
      return { id: (await createClient(SourceService, transport).getSource({}, { signal })).source?.sourceId ?? "" };
    }
    const replica = createClient(RegistryService, transport);
    const state = await replica.getRegistry({ consistency: { level: { case: "stale", value: true } } }, { signal });
    const { registryId: id, registryEpoch: epoch } = state;
    if (!/^0x[0-9a-f]{64}$/.test(id) || epoch === 0n) {
      throw new ConnectError("the response has no registry_id or registry_epoch", Code.DataLoss);
    }
    if (epoch > (this.#highestEpochs.get(id) ?? 0n)) this.#highestEpochs.set(id, epoch);
    // Without the status, the other URLs must answer.
    const status = needsMembers ? await replica.getReplicaStatus({}, { signal }).catch(() => undefined) : undefined;
    return { id, epoch, memberUrls: status && [...status.voters, ...status.learners].map((member) => member.clientUrl) };
  }
}
