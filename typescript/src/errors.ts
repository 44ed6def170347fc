import { Code, ConnectError } from "@connectrpc/connect";
import { ErrorDetailSchema, Reason } from "./generated/bcr/v1/errors_pb.js";

/** A refusal by a server or by this package, or a call that got no answer. */
export class RegistryError extends Error {
  override readonly name = "RegistryError";
  /** The same request can succeed later. */
  readonly retryable: boolean;
  /** The refusal is stored under the request's id, so every attempt gets it. */
  readonly stored: boolean;
  /** No attempt of the same signed request has taken effect, or ever will. */
  readonly isConclusive: boolean;

  constructor(
    readonly reason: Reason,
    message: string,
    { retryable = false, stored = false, conclusive = false } = {},
    errorOptions?: ErrorOptions,
  ) {
    super(message, errorOptions);
    this.retryable = retryable;
    this.stored = stored;
    this.isConclusive = conclusive || stored;
  }
}

const tooManyRequestsStatus = 429;

/** A refusal by something other than the API. It says nothing about another URL, or about another attempt. */
export class ProxyRefusal extends RegistryError {
  constructor(url: string, status: number) {
    const retryable = status === tooManyRequestsStatus;
    super(retryable ? Reason.OVERLOADED : Reason.FAILED_PRECONDITION, `${url} refused the request with HTTP ${status}`, {
      retryable,
    });
  }
}

/** Accepts only statuses that precede forwarding. The API's own errors are JSON, and never have the status 413. */
export function isProxyRefusal({ status, headers }: Response): boolean {
  const isJson = headers.get("Content-Type")?.startsWith("application/json");
  return status === 413 || (status >= 400 && status <= 431 && status !== 408 && !isJson);
}

/** The codes of an undecodable or oversized request, which has no ErrorDetail. */
const invalidRequestCodes = [Code.InvalidArgument, Code.ResourceExhausted];

/** Converts the error of one attempt at url. isRefusal means that the attempt never takes effect. */
export function convertError(error: unknown, url: string): { failure: RegistryError; isRefusal: boolean } {
  const cause = ConnectError.from(error);
  if (cause.cause instanceof ProxyRefusal) return { failure: cause.cause, isRefusal: true };
  const [detail] = cause.findDetails(ErrorDetailSchema);
  if (detail) {
    const isRefusal = detail.reason !== Reason.OUTCOME_UNKNOWN && detail.reason !== Reason.INTERNAL;
    return { failure: new RegistryError(detail.reason, cause.rawMessage, detail), isRefusal };
  }
  if (invalidRequestCodes.includes(cause.code)) {
    return { failure: new RegistryError(Reason.FAILED_PRECONDITION, `${url}: ${cause.rawMessage}`), isRefusal: true };
  }
  // A browser does not reveal why fetch failed.
  const hint =
    url.startsWith("https:") && cause.code === Code.Unknown ? "; it is unreachable, or its certificate is not trusted" : "";
  const message = `no answer from ${url}: ${cause.rawMessage}${hint}`;
  return { failure: new RegistryError(Reason.UNAVAILABLE, message, { retryable: true }), isRefusal: false };
}

/** Returns the error of a write whose last attempt ended with failure, and of which some attempt may be applied. */
export function getWriteOutcome(failure: RegistryError): RegistryError {
  if (failure.isConclusive || failure.reason === Reason.OUTCOME_UNKNOWN) return failure;
  const advice = failure.reason === Reason.WRONG_EPOCH ? "the registry was restored from a backup" : "resend the same request";
  const message = `outcome unknown, ${advice}; last attempt: ${failure.message}`;
  return new RegistryError(Reason.OUTCOME_UNKNOWN, message, { retryable: failure.retryable }, { cause: failure });
}

/** Returns a message field that the server must set. */
export function requireField<Value>(value: Value | undefined, name: string): Value {
  if (value === undefined) throw new RegistryError(Reason.INTERNAL, `the response has no ${name}`);
  return value;
}

export function exceedsLimit(error: unknown): boolean {
  return error instanceof RegistryError && error.reason === Reason.LIMIT_EXCEEDED;
}
