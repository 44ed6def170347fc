import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, toBinary } from "@bufbuild/protobuf";
import {
  Client,
  createSource,
  ErrorDetailSchema,
  GetRegistryResponseSchema,
  GetReplicaStatusResponseSchema,
  GetSourceResponseSchema,
  GetSupplyResponseSchema,
  Reason,
} from "@wuyan-lending/bcr";
import { sendMessage } from "./checked-client.js";
import { installSimulatedTime } from "./simulated-time.js";

beforeEach(installSimulatedTime);

const [firstId, otherId] = ["01", "02"].map((byte) => `0x${byte.repeat(32)}`);
const urls = ["http://first.invalid", "http://second.invalid"];

/** Returns a fetch for the servers at urls, which refuse another registry or epoch as replicas do. The supply has the epoch. */
function createFetch(...servers) {
  return async (url, { headers, signal }) => {
    const server = servers[urls.indexOf(new URL(url).origin)];
    const { id = firstId, epoch = 1n, memberUrls = [], delayMs = 0, startTime = 0 } = server;
    server.requestCount = (server.requestCount ?? 0) + 1;
    if (performance.now() < startTime) throw new TypeError("fetch failed");
    await sleep(delayMs, undefined, { signal });
    const expected = new Headers(headers);
    if ((expected.get("Bcr-Registry-Id") ?? id) !== id || BigInt(expected.get("Bcr-Registry-Epoch") ?? epoch) !== epoch) {
      const detail = toBinary(ErrorDetailSchema, create(ErrorDetailSchema, { reason: Reason.WRONG_REGISTRY }));
      const details = [{ type: ErrorDetailSchema.typeName, value: Buffer.from(detail).toString("base64") }];
      return Response.json({ code: "failed_precondition", details }, { status: 400 });
    }
    switch (url.split("/").at(-1)) {
      case "GetRegistry":
        return sendMessage(GetRegistryResponseSchema, { registryId: id, registryEpoch: epoch });
      case "GetReplicaStatus":
        return sendMessage(GetReplicaStatusResponseSchema, { voters: memberUrls.map((clientUrl) => ({ clientUrl })) });
      case "GetSource":
        return sendMessage(GetSourceResponseSchema, { source: { sourceId: id } });
      case "identity":
        return new Response("", { headers: { "Bcr-Served-Id": id } });
      default:
        return sendMessage(GetSupplyResponseSchema, { commitIndex: epoch });
    }
  };
}

const readEpoch = async (client) => (await client.registry.getSupply({})).commitIndex;

for (const [name, reason, second, registryId, first = {}] of [
  ["one registry", undefined, {}],
  ["two registries", "WRONG_REGISTRY", { id: otherId }],
  ["two registries and an id", "WRONG_REGISTRY", { id: otherId }, firstId],
  ["two epochs and an id", "WRONG_REGISTRY", { epoch: 2n }, firstId],
  ["a slow other registry", "WRONG_REGISTRY", { id: otherId, delayMs: 4000 }],
  ["another registry that starts later", "WRONG_REGISTRY", { id: otherId, startTime: 5000 }],
  ["a silent other registry", "UNAVAILABLE", { id: otherId, delayMs: 60_000 }],
  ["a dead other registry", "UNAVAILABLE", { id: otherId, startTime: Infinity }],
  ["a dead URL and an id", undefined, { startTime: Infinity }, firstId],
  ["a silent URL and an id", undefined, { delayMs: 60_000 }, firstId],
  ["a dead member", undefined, { startTime: Infinity }, undefined, { memberUrls: [`${urls[1]}/`] }],
]) {
  for (const replicaUrls of [urls, urls.toReversed()]) {
    const createClient = () => new Client({ replicaUrls, registryId, fetch: createFetch(first, second) });
    test(`a call to ${name}, from ${replicaUrls[0]}, ends with ${reason ?? "an answer"}`, async () => {
      if (reason) return assert.rejects(readEpoch(createClient()), { reason: Reason[reason], message: /second\.invalid/ });
      assert.equal(await readEpoch(createClient()), 1n);
      assert.ok(performance.now() < 1000);
    });
    if (!reason) continue;
    test(`following ${name}, from ${replicaUrls[0]}, ends with ${reason}`, async () => {
      const following = createClient().followVerdicts([`0x${"1".repeat(40)}`], { nowTimestamp: 0n }, { onChange() {} });
      await assert.rejects(following, { reason: Reason[reason], message: /second\.invalid/ });
    });
  }
}

test("a checked client sends one request for each call", async () => {
  const [first, second] = [{}, {}];
  const client = new Client({ replicaUrls: urls, fetch: createFetch(first, second) });
  await readEpoch(client);
  const initialCount = first.requestCount + second.requestCount;
  for (let i = 0; i < 10; i++) await sleep(2000).then(() => readEpoch(client));
  assert.equal(first.requestCount + second.requestCount, initialCount + 10);
});

test("a client follows a restore, but never returns to the old epoch", async () => {
  const [first, second] = [{}, {}];
  const client = new Client({ replicaUrls: urls, fetch: createFetch(first, second) });
  assert.equal(await readEpoch(client), 1n);
  [first.epoch, second.epoch] = [2n, 2n];
  assert.equal(await readEpoch(client), 2n);
  [first.epoch, second.startTime] = [3n, Infinity]; // The cluster of second was left running.
  assert.equal(await readEpoch(client), 3n);
  [first.startTime, second.startTime] = [Infinity, 0];
  await assert.rejects(readEpoch(client), { reason: Reason.WRONG_REGISTRY });
  first.startTime = 0;
  await assert.rejects(readEpoch(client), { reason: Reason.WRONG_REGISTRY });
  second.startTime = Infinity;
  assert.equal(await readEpoch(client), 3n);
});

test("the check ends with the call's signal or timeout", async () => {
  const { registry } = new Client({ replicaUrls: urls, fetch: createFetch({}, { delayMs: 60_000 }) });
  await assert.rejects(registry.getSupply({}, { signal: AbortSignal.timeout(100) }), { name: "TimeoutError" });
  await assert.rejects(registry.getSupply({}, { timeoutMs: 100 }), { reason: Reason.UNAVAILABLE });
  assert.equal(performance.now(), 200);
});

test("sources and gateways must agree, and may be down", async () => {
  const fetch = createFetch({}, { id: otherId });
  await assert.rejects(createSource(urls, { fetch }).getSource({}), { reason: Reason.WRONG_SOURCE });
  const { registry } = new Client({ replicaUrls: [urls[0]], gatewayUrls: urls, fetch });
  await assert.rejects(registry.submitClaim({}), { reason: Reason.WRONG_REGISTRY });
  await createSource(urls, { fetch: createFetch({}, { startTime: Infinity }) }).getSource({});
});
