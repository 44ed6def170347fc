import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Client, GetRegistryRequestSchema, GetRegistryResponseSchema } from "@wuyan-lending/bcr";

export function sendMessage(schema, fields) {
  return new Response(toBinary(schema, create(schema, fields)), { headers: { "Content-Type": "application/proto" } });
}

/** Returns a fetch for which every URL passes the initial check at once, and which passes the other requests to fetch. */
export function answerUrlChecks(fetch) {
  return async (url, request) => {
    const isStaleRead = url.endsWith("/GetRegistry") && fromBinary(GetRegistryRequestSchema, request.body).consistency;
    if (isStaleRead) return sendMessage(GetRegistryResponseSchema, { registryId: `0x${"01".repeat(32)}`, registryEpoch: 1n });
    return /GetReplicaStatus$|GetSource$/.test(url) ? sendMessage(GetRegistryResponseSchema, {}) : fetch(url, request);
  };
}

/** Returns a client for the tests of what happens after its URLs have passed their check. */
export function createCheckedClient(options) {
  return new Client({ ...options, fetch: answerUrlChecks(options.fetch) });
}
