import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, toBinary } from "@bufbuild/protobuf";
import {
  Account,
  Client,
  createSource,
  ErrorDetailSchema,
  GetVerdictResponseSchema,
  PrepareClaimResponseSchema,
  Reason,
  StreamVerdictsResponseSchema,
  VerdictReason,
} from "@wuyan-lending/bcr";
import { answerUrlChecks, createCheckedClient } from "./checked-client.js";
import { installSimulatedTime } from "./simulated-time.js";

beforeEach(installSimulatedTime);

const sendSuccess = () => new Response(new Uint8Array(), { headers: { "Content-Type": "application/proto" } });
const resetConnection = () => Promise.reject(new TypeError("connection reset"));
const withholdResponse = ({ signal }) => sleep(60_000, undefined, { signal });

function createRefusal(detail) {
  const value = Buffer.from(toBinary(ErrorDetailSchema, create(ErrorDetailSchema, detail))).toString("base64");
  return () => Response.json({ code: "unavailable", details: [{ type: ErrorDetailSchema.typeName, value }] }, { status: 503 });
}

/** Returns a client whose nth attempt gets the nth of answers, without any network access. */
function createScriptedClient(...answers) {
  const hosts = [];
  const fetch = async (url, request) =>
    url.endsWith("/readyz") ? sendSuccess() : answers[hosts.push(new URL(url).host) - 1](request);
  const replicaUrls = ["http://a.invalid", "http://b.invalid", "http://c.invalid"];
  return { registry: createCheckedClient({ replicaUrls, fetch, attemptTimeoutMs: 500, retryTimeoutMs: 0 }).registry, hosts };
}

test("the client fails over, and stays with the replica that answers", async () => {
  const { registry, hosts } = createScriptedClient(withholdResponse, resetConnection, sendSuccess, sendSuccess);
  await registry.getRegistry({});
  await registry.getRegistry({});
  assert.equal(new Set(hosts).size, 3);
  assert.equal(hosts[3], hosts[2]);
});

const noQuorum = createRefusal({ reason: Reason.NO_QUORUM, retryable: true });
const overdraft = createRefusal({ reason: Reason.INSUFFICIENT_FUNDS });
const createProxyResponse = (status) => () => new Response("<html>", { status, headers: { "Content-Type": "text/html" } });
const tooLarge = createProxyResponse(413);

for (const [name, expected, ...answers] of [
  ["only retryable refusals", "NO_QUORUM", noQuorum, noQuorum, noQuorum],
  ["a lost attempt and retryable refusals", "OUTCOME_UNKNOWN", resetConnection, noQuorum, noQuorum],
  ["a refusal by every proxy", "FAILED_PRECONDITION", tooLarge, createProxyResponse(403), createProxyResponse(401)],
  ["a refusal by only some proxies", "NO_QUORUM", tooLarge, noQuorum, tooLarge],
  ["a proxy's 502 and refusals", "OUTCOME_UNKNOWN", createProxyResponse(502), tooLarge, tooLarge],
  ["rate limits of the proxies", "OVERLOADED", ...Array(3).fill(createProxyResponse(429))],
  ["an overdraft", "INSUFFICIENT_FUNDS", overdraft],
  ["a lost attempt and an overdraft", "OUTCOME_UNKNOWN", resetConnection, overdraft],
  ["a lost attempt and a new epoch", "OUTCOME_UNKNOWN", resetConnection, createRefusal({ reason: Reason.WRONG_EPOCH })],
  [
    "a lost attempt and a settled claim",
    "CLAIM_SETTLED",
    resetConnection,
    createRefusal({ reason: Reason.CLAIM_SETTLED, conclusive: true }),
  ],
  ["a lost attempt and expiry", "EXPIRED", resetConnection, createRefusal({ reason: Reason.EXPIRED, conclusive: true })],
  [
    "a lost attempt and a stored refusal",
    "BOND_OUT_OF_RANGE",
    resetConnection,
    createRefusal({ reason: Reason.BOND_OUT_OF_RANGE, stored: true }),
  ],
]) {
  test(`a write with ${name} fails with ${expected}`, async () => {
    const { registry, hosts } = createScriptedClient(...answers);
    await assert.rejects(registry.submitTransfer({}), { reason: Reason[expected] });
    assert.equal(hosts.length, answers.length);
  });
}

test("an aborted call makes no further attempt", async () => {
  const { registry, hosts } = createScriptedClient(withholdResponse);
  await assert.rejects(registry.getRegistry({}, { signal: AbortSignal.timeout(1) }), { name: "TimeoutError" });
  assert.equal(hosts.length, 1);
});

const sevenUrls = Array.from("abcdefg", (name) => `http://${name}.invalid`);

test("a call to silent replicas starts no attempt after the retry timeout", async () => {
  let attemptCount = 0;
  const fetch = (url, request) => {
    if (!url.endsWith("/readyz")) attemptCount++;
    return withholdResponse(request);
  };
  const { registry } = createCheckedClient({ replicaUrls: sevenUrls, fetch, attemptTimeoutMs: 100, retryTimeoutMs: 500 });
  await assert.rejects(registry.getRegistry({}), { reason: Reason.UNAVAILABLE });
  assert.ok(attemptCount <= 4, `${attemptCount} attempts`);
});

test("a transfer with an unknown outcome ends once the registry has been restored", async () => {
  const { registry } = createScriptedClient(resetConnection, noQuorum, noQuorum, createRefusal({ reason: Reason.WRONG_EPOCH }));
  registry.getRegistry = async () => ({ clockMs: 0n });
  const account = new Account({ registry }, { address: "", signTypedData: async () => "0x" });
  await assert.rejects(account.transfer("", 1n), { reason: Reason.OUTCOME_UNKNOWN, retryable: false, message: /was restored/ });
});

for (const [name, firstAnswer] of Object.entries({
  refusal: createRefusal({ reason: Reason.RANGE_NOT_ATTESTED }),
  "lost response": withholdResponse,
})) {
  test(`a call moves to the next source after a ${name}`, async () => {
    const answers = [firstAnswer, sendSuccess];
    const fetch = async (url, request) => (url.endsWith("/readyz") ? sendSuccess() : answers.shift()(request));
    await createSource(sevenUrls, { fetch: answerUrlChecks(fetch), attemptTimeoutMs: 500, retryTimeoutMs: 250 }).prepareClaim({});
    assert.equal(answers.length, 0);
  });
}

for (const [name, answerProbe, expectedCount] of [
  ["silent sources", withholdResponse, 1],
  ["sources that answer only probes", sendSuccess, 2],
]) {
  test(`a call to ${name} ends after ${expectedCount} attempt timeouts`, async () => {
    let attemptCount = 0;
    const fetch = async (url, request) => {
      if (url.endsWith("/readyz")) return answerProbe(request);
      attemptCount++;
      return withholdResponse(request);
    };
    const source = createSource(sevenUrls, { fetch: answerUrlChecks(fetch), attemptTimeoutMs: 4000, retryTimeoutMs: 1000 });
    await assert.rejects(source.prepareClaim({}), { reason: Reason.UNAVAILABLE });
    assert.equal(attemptCount, expectedCount);
  });
}

test("a call ends if the response of the only source is lost", async () => {
  const fetch = (_, request) => withholdResponse(request);
  const source = createSource([sevenUrls[0]], { fetch, attemptTimeoutMs: 50, retryTimeoutMs: 25 });
  await assert.rejects(source.prepareClaim({}), { reason: Reason.UNAVAILABLE });
});

test("a claim that a gateway's proxy refuses goes to the replicas", async () => {
  const fetch = async (url) => (url.startsWith("http://gateway") ? tooLarge() : sendSuccess());
  await createCheckedClient({ replicaUrls: sevenUrls, gatewayUrls: ["http://gateway.invalid"], fetch }).registry.submitClaim({});
});

test("concurrent calls go to the replicas with the fewest calls in flight", async () => {
  const { registry, hosts } = createScriptedClient(...Array(6).fill(() => sleep(10).then(sendSuccess)));
  await Promise.all(Array.from({ length: 6 }, () => registry.getRegistry({})));
  assert.deepEqual(hosts.map((host) => host[0]).sort(), [..."aabbcc"]);
});

test("a call skips every silent replica without a timeout", async () => {
  const calledUrls = [];
  const fetch = async (url, request) => {
    if (!url.endsWith("/readyz")) calledUrls.push(url);
    return url.startsWith(workingUrl) ? sendSuccess() : withholdResponse(request);
  };
  const client = createCheckedClient({ replicaUrls: sevenUrls, fetch, attemptTimeoutMs: 3_600_000 });
  const workingUrl = sevenUrls.at(sevenUrls.indexOf(client.currentUrl) - 1);
  await client.registry.getRegistry({});
  assert.equal(calledUrls.length, 2);
});

test("a call after NO_QUORUM waits for silent replicas only once", async () => {
  // The first of the three silent replicas is offset positions after the replica at which the call starts.
  for (const offset of sevenUrls.keys()) {
    let refusalCount = 0;
    let silentCallCount = 0;
    const fetch = async (url, request) => {
      const isProbe = url.endsWith("/readyz");
      if (!silentUrls.some((silentUrl) => url.startsWith(silentUrl)))
        return isProbe || ++refusalCount > 9 ? sendSuccess() : noQuorum();
      if (!isProbe) silentCallCount++;
      return withholdResponse(request);
    };
    const client = createCheckedClient({ replicaUrls: sevenUrls, fetch, attemptTimeoutMs: 60_000, retryTimeoutMs: 60_000 });
    const firstSilentIndex = sevenUrls.indexOf(client.currentUrl) + offset;
    const silentUrls = [0, 1, 2].map((index) => sevenUrls[(firstSilentIndex + index) % sevenUrls.length]);
    await client.registry.getRegistry({});
    assert.equal(silentCallCount, 1, `${silentCallCount} calls to silent replicas with offset ${offset}`);
  }
});

test("a call reaches a distant majority past a near replica without a quorum", async () => {
  const callRegistry = (roundTripMs) => {
    const fetch = async (url, { signal }) => {
      if (url.startsWith(sevenUrls[0])) return url.endsWith("/readyz") ? sendSuccess() : noQuorum();
      await sleep(roundTripMs, undefined, { signal });
      return sendSuccess();
    };
    return createCheckedClient({ replicaUrls: sevenUrls.slice(0, 3), fetch, retryTimeoutMs: 10_000 }).registry.getRegistry({});
  };
  await Promise.all(Array.from({ length: 17 }, (_, index) => callRegistry(400 + 50 * index)));
});

test("an unconfirmed verdict is read from the other replicas", async () => {
  const sendVerdict = (reason) => () =>
    new Response(toBinary(GetVerdictResponseSchema, create(GetVerdictResponseSchema, { verdict: { reason } })), sendSuccess());
  for (const lastReason of [VerdictReason.UNSPECIFIED, VerdictReason.SOURCE_UNCONFIRMED]) {
    const { registry } = createScriptedClient(
      sendVerdict(VerdictReason.SOURCE_UNCONFIRMED),
      resetConnection,
      sendVerdict(lastReason),
    );
    assert.equal((await registry.getVerdict({})).verdict.reason, lastReason);
  }
});

test("followVerdicts fails once no replica has answered for the retry timeout", async () => {
  const client = createCheckedClient({ replicaUrls: sevenUrls, fetch: resetConnection, retryTimeoutMs: 300 });
  const following = client.followVerdicts([`0x${"1".repeat(40)}`], { nowTimestamp: 0n }, { onChange() {} });
  await assert.rejects(following, { reason: Reason.UNAVAILABLE });
});

test("followVerdicts reports an unconfirmed verdict only after it has tried every replica", async () => {
  const urls = new Set();
  const changes = [{ wallets: [`0x${"1".repeat(40)}`], reason: VerdictReason.SOURCE_UNCONFIRMED }];
  const message = toBinary(StreamVerdictsResponseSchema, create(StreamVerdictsResponseSchema, { changes }));
  const fetch = async (url) => {
    if (!url.endsWith("/readyz")) urls.add(url);
    return new Response(Uint8Array.of(0, 0, 0, 0, message.length, ...message), {
      headers: { "Content-Type": "application/connect+proto" },
    });
  };
  const onChange = () => Promise.reject(new Error(`reported after ${urls.size} replicas`));
  const client = createCheckedClient({ replicaUrls: sevenUrls, fetch });
  await assert.rejects(client.followVerdicts([`0x${"1".repeat(40)}`], { nowTimestamp: 0n }, { onChange }), /after 7 replicas/);
});

for (const [name, chunkBytes, stallOffset, isCompleted] of [
  ["a steady download from a source outlasts the attempt timeout", 2000, Infinity, true],
  ["a stalled download from a source times out", 2000, 4000, false],
  ["a download from a source below 1 kB/s times out", 1, Infinity, false],
]) {
  test(name, async () => {
    const provenMembers = new Uint8Array(60_000);
    const content = toBinary(PrepareClaimResponseSchema, create(PrepareClaimResponseSchema, { provenMembers }));
    const fetch = async (_, { signal }) => {
      let offset = 0;
      const pull = async (controller) => {
        await sleep(offset < stallOffset ? 100 : 60_000, undefined, { signal });
        controller.enqueue(content.subarray(offset, offset + chunkBytes));
        offset += chunkBytes;
        if (offset >= content.length) controller.close();
      };
      return new Response(new ReadableStream({ pull }), { headers: { "Content-Type": "application/proto" } });
    };
    const call = createSource(["http://a.invalid"], { fetch, attemptTimeoutMs: 2000, retryTimeoutMs: 0 }).prepareClaim({});
    if (isCompleted) assert.equal((await call).provenMembers.length, provenMembers.length);
    else await assert.rejects(call, { reason: Reason.UNAVAILABLE, message: /timed out/ });
  });
}

for (const status of [404, 403, 413]) {
  test(`a transfer whose sole proxy answers 502 and then ${status} has an unknown outcome`, async () => {
    let attemptCount = 0;
    const fetch = async (url) =>
      url.endsWith("/SubmitTransfer") ? createProxyResponse(attemptCount++ === 0 ? 502 : status)() : sendSuccess();
    const { registry } = new Client({ replicaUrls: ["http://a.invalid"], fetch, retryTimeoutMs: 60_000 });
    await assert.rejects(registry.submitTransfer({}), { reason: Reason.OUTCOME_UNKNOWN });
    assert.equal(attemptCount, 2);
  });
}

test("the attempt timeout grows until a slow call succeeds", async () => {
  let attemptCount = 0;
  const fetch = (_, { signal }) => sleep(4000, attemptCount++, { signal }).then(sendSuccess);
  await new Client({ replicaUrls: ["http://a.invalid"], fetch }).registry.getSupply({});
  assert.equal(attemptCount, 2);
});
