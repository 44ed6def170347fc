// Checks that a list of URLs is of one registry or source, by the rule of the Go package urllist.
import { convertError, RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";

/** How long a check waits for the optional servers after the first answer, and without any answer. */
const gracePeriodMs = 300;
const firstAnswerTimeoutMs = 1000;
/** Separates the requests to a server that fails. */
const retryIntervalMs = 250;

/** A server's description of itself. */
export interface Identity {
  /** The registry id or source id in lowercase, or empty if the server states none. */
  id: string;
  epoch?: bigint;
  /** The URLs that the server knows to have the same identity. */
  memberUrls?: string[];
}

/**
 * Two servers that answer with different identities are always an error. A server that does not answer may belong to anything,
 * so it is optional only if the list isAnchored, or if a server that did answer names it in memberUrls.
 */
export interface UrlList {
  kind: "registry" | "source";
  urls: readonly string[];
  /** The caller knows the intended identity from elsewhere, and binds each request to it. */
  isAnchored: boolean;
  fetchIdentity(url: string, signal: AbortSignal): Promise<Identity>;
  /** How long to repeat the requests to a server that must answer, and how long to wait for a silent one. */
  retryTimeoutMs: number;
  silenceTimeoutMs: number;
}

/** The latest outcome for one server. It is undefined while the server has neither answered nor failed. */
type Outcome = Identity | RegistryError | undefined;

/** Resolves to the identity of the servers that state one. */
export function checkUrlList(list: UrlList): Promise<Identity> {
  const outcomes: Outcome[] = list.urls.map(() => undefined);
  const requests = new AbortController();
  const timers = new Set<ReturnType<typeof setTimeout>>();
  const retryDeadline = performance.now() + list.retryTimeoutMs;
  let isOptionalOverdue = false;
  let hasAnswer = false;

  const checked = new Promise<Identity>((resolve, reject) => {
    const decide = (isLast: boolean) => {
      const result = compareOutcomes(list, outcomes);
      const isComplete = !outcomes.includes(undefined);
      const mayChange = result instanceof RegistryError && result.retryable;
      const isDue = mayChange ? isComplete && performance.now() >= retryDeadline : isComplete || isOptionalOverdue;
      if (isLast || isDue) result instanceof RegistryError ? reject(result) : resolve(result);
    };
    const endOptionalWait = () => {
      isOptionalOverdue = true;
      decide(false);
    };
    const firstAnswerTimer = setTimeout(endOptionalWait, firstAnswerTimeoutMs);
    timers.add(firstAnswerTimer).add(setTimeout(() => decide(true), list.silenceTimeoutMs));
    const pollServer = async (url: string, index: number) => {
      const outcome = await list.fetchIdentity(url, requests.signal).catch((error: unknown) => convertError(error, url).failure);
      if (requests.signal.aborted) return;
      outcomes[index] = outcome;
      if (outcome instanceof RegistryError) {
        timers.add(setTimeout(() => pollServer(url, index), retryIntervalMs));
      } else if (!hasAnswer) {
        hasAnswer = true;
        clearTimeout(firstAnswerTimer);
        timers.add(setTimeout(endOptionalWait, gracePeriodMs));
      }
      decide(false);
    };
    list.urls.forEach(pollServer);
  });
  return checked.finally(() => {
    requests.abort();
    for (const timer of timers) clearTimeout(timer);
  });
}

function compareOutcomes({ kind, urls, isAnchored }: UrlList, outcomes: Outcome[]): Identity | RegistryError {
  const answers = outcomes.flatMap((outcome, index) =>
    outcome && !(outcome instanceof RegistryError) ? [{ url: urls[index], ...outcome }] : [],
  );
  const [first, ...others] = answers.filter(({ id }) => id !== "");
  const differing = others.find(({ id, epoch }) => id !== first.id || epoch !== first.epoch);
  if (differing) {
    const [left, right] = [first, differing].map(
      ({ url, id, epoch }) => `${url} serves ${id}${epoch ? ` in epoch ${epoch}` : ""}`,
    );
    const reason = kind === "registry" ? Reason.WRONG_REGISTRY : Reason.WRONG_SOURCE;
    return new RegistryError(reason, `the URLs are not of one ${kind}: ${left}, but ${right}`);
  }
  if (isAnchored || (!first && answers.length > 0)) return first ?? { id: "" };
  const knownUrls = answers.flatMap(({ url, memberUrls = [] }) => [url, ...memberUrls]).map(trimSlash);
  const unknownUrl = urls.find((url) => !knownUrls.includes(trimSlash(url)));
  if (unknownUrl === undefined) return first;
  const failure = outcomes[urls.indexOf(unknownUrl)] as RegistryError | undefined;
  if (failure && outcomes.every((outcome) => outcome instanceof RegistryError && !outcome.retryable)) return failure;
  const cause = failure?.message ?? `no answer from ${unknownUrl}`;
  const advice = `it may serve another ${kind} than the other URLs, which do not list it as a member: remove it, or set registryId`;
  return new RegistryError(Reason.UNAVAILABLE, first ? `${cause}; ${advice}` : cause, { retryable: true });
}

export function trimSlash(url: string): string {
  return url.replace(/\/$/, "");
}
