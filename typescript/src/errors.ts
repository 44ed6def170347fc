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
  ) {
    super(message);
    this.retryable = retryable;
    this.stored = stored;
    this.isConclusive = conclusive || stored;
  }
}

/** The codes of an undecodable or oversized request, which has no ErrorDetail. */
const invalidRequestCodes = [Code.InvalidArgument, Code.ResourceExhausted];

/** Converts the error of one attempt at url. isRefusal means that the attempt never takes effect. */
export function convertError(error: unknown, url: string): { failure: RegistryError; isRefusal: boolean } {
  const cause = ConnectError.from(error);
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
  const message = `outcome unknown, resend the same request; last attempt: ${failure.message}`;
  return new RegistryError(Reason.OUTCOME_UNKNOWN, message, { retryable: failure.retryable });
}

/** Returns a message field that the server must set. */
export function requireField<Value>(value: Value | undefined, name: string): Value {
  if (value === undefined) throw new RegistryError(Reason.INTERNAL, `the response has no ${name}`);
  return value;
}
