import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, toBinary } from "@bufbuild/protobuf";
import { Client, ErrorDetailSchema, Reason } from "@wuyan-lending/bcr";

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
  const fetch = async (url, request) => answers[hosts.push(new URL(url).host) - 1](request);
  const replicaUrls = ["http://a.invalid", "http://b.invalid", "http://c.invalid"];
  return { registry: new Client({ replicaUrls, fetch, attemptTimeoutMs: 500, retryTimeoutMs: 0 }).registry, hosts };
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

for (const [name, expected, ...answers] of [
  ["only retryable refusals", "NO_QUORUM", noQuorum, noQuorum, noQuorum],
  ["a lost attempt and retryable refusals", "OUTCOME_UNKNOWN", resetConnection, noQuorum, noQuorum],
  ["an overdraft", "INSUFFICIENT_FUNDS", overdraft],
  ["a lost attempt and an overdraft", "OUTCOME_UNKNOWN", resetConnection, overdraft],
  ["a lost attempt and a new epoch", "OUTCOME_UNKNOWN", resetConnection, createRefusal({ reason: Reason.WRONG_EPOCH })],
  ["a lost attempt and expiry", "EXPIRED", resetConnection, createRefusal({ reason: Reason.EXPIRED })],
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
