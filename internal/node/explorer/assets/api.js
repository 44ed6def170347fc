/**
 * A message of proto/bcr/v1 as JSON. A 64-bit integer is a string, and a zero value can be absent.
 * @typedef {Record<string, any>} Message
 */

const requestTimeoutMs = 5000;

/**
 * Calls a method of the RegistryService.
 * @param {string} method
 * @param {Message} request
 * @returns {Promise<Message>}
 */
export async function callRegistry(method, request, replicaUrl = ".", timeoutMs = requestTimeoutMs) {
  const response = await fetch(`${replicaUrl}/bcr.v1.RegistryService/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(timeoutMs),
  });
  const message = await response.json();
  if (!response.ok) throw new Error(message.message);
  return message;
}

/**
 * Returns the entries of a repeated field.
 * @param {Message[] | undefined} field
 */
export function listEntries(field) {
  return field ?? [];
}
