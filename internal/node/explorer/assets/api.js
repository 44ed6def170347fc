/** @import { MethodName, RequestOf, ResponseOf } from "../messages.js" */

const requestTimeoutMs = 5000;
const permanentErrorCodes = ["invalid_argument", "failed_precondition", "not_found"];

/** The replica gave no answer, or a refusal that another replica may not give. */
export class UnavailableError extends Error {}

/**
 * Calls a method of the RegistryService. If the replica refuses, the cause of the error is the Connect code.
 * @template {MethodName} Name
 * @param {Name} method
 * @param {RequestOf<Name>} request
 * @returns {Promise<ResponseOf<Name>>}
 */
export function callRegistry(method, request, replicaUrl = ".", timeoutMs = requestTimeoutMs) {
  return callService(`${replicaUrl}/bcr.v1.RegistryService/${method}`, request, timeoutMs);
}

/** @param {string} url @param {object} request @param {number} timeoutMs */
export function callService(url, request, timeoutMs) {
  return fetchJson(
    url,
    { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(request) },
    timeoutMs,
  );
}

/** @param {string} url @param {RequestInit} options */
export async function fetchJson(url, options = { cache: "no-store" }, timeoutMs = requestTimeoutMs) {
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(timeoutMs) }).catch(() => undefined);
  const message = await response?.json().catch(() => undefined);
  if (!message) throw new UnavailableError("no response");
  if (response?.ok) return message;
  throw new (permanentErrorCodes.includes(message.code) ? Error : UnavailableError)(message.message, { cause: message.code });
}

/**
 * Returns the timestamps of heights, and the first height at or after searchTimestamp. A replica that lacks a header gives
 * neither, and the page does without them.
 * @param {(string | undefined)[]} optionalHeights
 * @param {number} [searchTimestamp]
 * @returns {Promise<{ timestamps: Map<string | undefined, string | undefined>, foundHeight?: string }>}
 */
export async function fetchBlockTimes(optionalHeights, searchTimestamp) {
  const heights = optionalHeights.filter((height) => height !== undefined);
  if (heights.length === 0) return { timestamps: new Map() };
  const response = await callRegistry("GetBlockTimes", { heights, searchTimestamp: searchTimestamp?.toString() }).catch(
    (error) => {
      if (!error.cause) throw error;
      return undefined;
    },
  );
  const timestamps = new Map(heights.map((height, index) => [height, response?.timestamps[index]]));
  return { timestamps, foundHeight: response?.foundHeight };
}

/** @param {string} text */
export function isUint64(text) {
  return /^(0|[1-9]\d*)$/.test(text) && BigInt(text) < 2n ** 64n;
}
