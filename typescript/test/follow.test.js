import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep, setImmediate as yieldToEventLoop } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { create, toBinary } from "@bufbuild/protobuf";
import { Client, Reason, StreamVerdictsResponseSchema, VerdictKind, VerdictReason } from "@wuyan-lending/bcr";
import { installSimulatedTime } from "./simulated-time.js";

const wallets = [`0x${"1".repeat(40)}`];
const clean = { wallets, cursor: 1n, kind: VerdictKind.CLEAN };
const unclaimed = { wallets, cursor: 9n, kind: VerdictKind.UNKNOWN, reason: VerdictReason.TAIL_UNCLAIMED };
const failReport = () => Promise.reject(new Error("the database is down"));

/** Returns a stream that ends after one message. */
function createStream(response) {
  const message = toBinary(StreamVerdictsResponseSchema, create(StreamVerdictsResponseSchema, response));
  const headers = { "Content-Type": "application/connect+proto" };
  return new Response(Uint8Array.of(0, 0, 0, 0, message.length, ...message), { headers });
}

function followWallets(clientOptions, options) {
  const client = new Client({ replicaUrls: ["http://a.invalid"], ...clientOptions });
  return client.followVerdicts(wallets, { nowTimestamp: 0n }, { onChange() {}, ...options });
}

/** Follows a registry whose verdict is current until the follower has it. Returns the reports. */
async function listReports(cursors, current, handlers) {
  const changes = cursors.get(wallets[0]) === current.cursor ? [] : [current];
  const following = new AbortController();
  const reports = [];
  await followWallets(
    { fetch: async () => createStream({ changes }) },
    {
      cursors,
      signal: following.signal,
      onChange: ({ kind }) => reports.push(`wallet ${VerdictKind[kind]}`),
      onOutage: ({ kind }) => reports.push(`book ${VerdictKind[kind]}`),
      onCurrent: () => following.abort(),
      ...handlers,
    },
  );
  return reports;
}

test("the state of the book is reported again after onOutage has failed", async () => {
  for (const failed of [clean, unclaimed]) {
    for (const current of [clean, unclaimed]) {
      const cursors = new Map([[wallets[0], clean.cursor]]);
      if (failed === clean) await listReports(cursors, unclaimed);
      await assert.rejects(listReports(cursors, failed, { onOutage: failReport }), /database is down/);
      assert.deepEqual(await listReports(cursors, current), [`book ${VerdictKind[current.kind]}`]);
      assert.deepEqual(await listReports(cursors, current), []);
    }
  }
});

test("a verdict that reverts after onChange has failed is reported again", async () => {
  const cursors = new Map([[wallets[0], unclaimed.cursor]]);
  await assert.rejects(listReports(cursors, clean, { onChange: failReport }), /database is down/);
  assert.ok(cursors.get(wallets[0]), "without a cursor, a stream reports only the latest event");
  assert.deepEqual(await listReports(cursors, unclaimed), ["wallet UNKNOWN"]);
});

test("the outdated claim of one wallet is no outage", async () => {
  const cursors = new Map([[wallets[0], clean.cursor]]);
  assert.deepEqual(await listReports(cursors, { ...unclaimed, needsWalletClaim: true }), ["wallet UNKNOWN"]);
  assert.deepEqual(await listReports(cursors, clean), ["wallet CLEAN"]);
});

test("an outage ends while only wallets that are not clean are pending", async () => {
  for (const cleanVerdictsCurrent of [false, true]) {
    const cursors = new Map([[wallets[0], clean.cursor]]);
    await listReports(cursors, unclaimed);
    const following = new AbortController();
    const kinds = [];
    await followWallets(
      { fetch: async () => createStream({ changes: [clean], pendingCount: 1, cleanVerdictsCurrent }) },
      { cursors, signal: following.signal, onOutage: ({ kind }) => kinds.push(kind), onRetry: () => following.abort() },
    );
    assert.deepEqual(kinds, cleanVerdictsCurrent ? [VerdictKind.CLEAN] : []);
  }
});

test("followVerdicts fails if no stream becomes current", async () => {
  const fetch = async () => createStream({ pendingCount: 1 });
  const following = followWallets({ fetch, retryTimeoutMs: 500 }, { signal: AbortSignal.timeout(60_000) });
  await assert.rejects(following, { reason: Reason.UNAVAILABLE });
});

test("followVerdicts reconnects after a pause of its own process", async () => {
  const retryTimeoutMs = 1000;
  const following = new AbortController();
  const fetch = async () => {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, retryTimeoutMs);
    throw new TypeError("connection reset");
  };
  const options = { signal: following.signal, onRetry: () => following.abort() };
  await assert.doesNotReject(followWallets({ fetch, retryTimeoutMs, attemptTimeoutMs: 200 }, options));
});

test("an aborted follower closes its stream, also after a garbage collection", { timeout: 30_000 }, async (context) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc");
  const closedStreams = [];
  const server = createServer((_, response) => {
    closedStreams.push(once(response, "close"));
    response.writeHead(200, { "Content-Type": "application/connect+proto" }).write(new Uint8Array(5));
  });
  context.after(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");

  const following = new AbortController();
  const onCurrent = async () => {
    for (let i = 0; i < 5; i++) await yieldToEventLoop().then(() => collectGarbage());
    following.abort();
  };
  await followWallets({ replicaUrls: [`http://127.0.0.1:${server.address().port}`] }, { signal: following.signal, onCurrent });
  await Promise.all(closedStreams);
});

/** Follows 5 streams whose first responses are delayed as if 10,000 wallets needed uploadMs on a link that all share. The first quickCount streams answer at once, and end. */
async function followOverUplink(context, uploadMs, retryTimeoutMs, quickCount = 0) {
  installSimulatedTime(context);
  const stepMs = 20;
  let uploadCount = 0;
  const fetch = async (_, { signal, body }) => {
    if (quickCount-- > 0) return createStream({ pendingCount: 1 });
    uploadCount++;
    for (
      let remainingMs = (uploadMs * body.length) / 450_000;
      remainingMs > 0 && !signal.aborted;
      remainingMs -= stepMs / uploadCount
    )
      await sleep(stepMs);
    uploadCount--;
    const emptyMessage = new Uint8Array(5);
    const pull = async (controller) => {
      signal.throwIfAborted();
      controller.enqueue(emptyMessage);
      await sleep(stepMs);
    };
    signal.throwIfAborted();
    return new Response(new ReadableStream({ pull }), { headers: { "Content-Type": "application/connect+proto" } });
  };
  const client = new Client({ replicaUrls: ["http://a.invalid"], attemptTimeoutMs: 200, retryTimeoutMs, fetch });
  const book = Array.from({ length: 41_000 }, (_, index) => `0x${index.toString(16).padStart(40, "0")}`);
  const following = new AbortController();
  const options = { signal: following.signal, onChange() {}, onCurrent: () => following.abort() };
  await client.followVerdicts(book, { nowTimestamp: 0n }, options);
}

test("a follower starts on an uplink that cannot carry its requests in one timeout", (context) =>
  followOverUplink(context, 1000, 5000));

test("queued streams fail if none gets a response", (context) =>
  assert.rejects(followOverUplink(context, Infinity, 1000), { reason: Reason.UNAVAILABLE }));

test("a follower fails if the queue leaves its verdicts outdated", (context) =>
  assert.rejects(followOverUplink(context, 1000, 2000, 5), { reason: Reason.UNAVAILABLE }));
