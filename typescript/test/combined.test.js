import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, fromBinary, fromJson, toBinary } from "@bufbuild/protobuf";
import {
  BatchGetVerdictsRequestSchema,
  BatchGetVerdictsResponseSchema,
  CertificateRequirementsSchema,
  CombinedClient,
  ErrorDetailSchema,
  GetVerdictResponseSchema,
  PolicySchema,
  parseCombinedCertificate,
  Reason,
  StreamVerdictsResponseSchema,
  VerdictKind,
  VerdictReason,
  verifyCombinedCertificate,
} from "@wuyan-lending/bcr";
import { sendMessage } from "./checked-client.js";
import { installSimulatedTime } from "./simulated-time.js";

const vectors = JSON.parse(readFileSync(new URL("../../certificate/testdata/combined-vectors.json", import.meta.url)));

for (const { name, error, requirements, certificate } of vectors) {
  test(`the combined vector "${name}" gives ${error || "CLEAN"}`, async () => {
    const chains = requirements.map(({ wallet, now_timestamp, ...fields }) => ({
      ...fromJson(CertificateRequirementsSchema, fields),
      name: `chain-${fields.chain_id}`,
    }));
    const filter = { encoded: Buffer.from("filter") };
    const policy = create(PolicySchema, { filter, firstHeight: 7n, minBond: 1000n, minWindowMs: 60_000n });
    const verification = verifyCombinedCertificate(parseCombinedCertificate(JSON.stringify(certificate)), {
      chains,
      requirements: chains.map(({ name, registryId }) => ({ chain: name, registryId, policy })),
      wallet: requirements[0].wallet,
      nowTimestamp: BigInt(requirements[0].now_timestamp),
    });
    if (error) await assert.rejects(verification, { code: error });
    else assert.equal((await verification).length, 2);
  });
}

const { CLEAN, EVENTS_FOUND, PENDING, UNKNOWN } = VerdictKind;
const wallet = `0x${"11".repeat(20)}`;
const chains = [1n, 8453n].map((chainId, index) => {
  const name = ["ethereum", "base"][index];
  return { name, chainId, registryId: `0x${String(index).repeat(64)}`, replicaUrls: [`http://${name}.invalid`] };
});
const withholdResponse = ({ signal }) => sleep(600_000, undefined, { signal });

/** Returns a client whose requests to each chain go to the function of its name, without any network access. */
function createClient(context, registries, policyFields = {}) {
  installSimulatedTime(context);
  const policy = create(PolicySchema, { builtin: "never-liquidated", ...policyFields });
  const fetch = async (url, request) => registries[new URL(url).hostname.split(".")[0]](request);
  const requirements = chains.map(({ name, registryId }) => ({ chain: name, registryId, policy }));
  return new CombinedClient(chains, requirements, { fetch });
}

const sendVerdict = (chainId, kind, fields) => () =>
  sendMessage(GetVerdictResponseSchema, { commitIndex: chainId, verdict: { wallet, chainId, kind, ...fields } });

for (const [name, ethereumKind, base, expectedKind, expectedChain] of [
  ["two clean chains", CLEAN, sendVerdict(8453n, CLEAN), CLEAN, ""],
  ["a pending chain", CLEAN, sendVerdict(8453n, PENDING), PENDING, "base"],
  ["a silent chain", CLEAN, withholdResponse, UNKNOWN, "base"],
  ["a silent chain beside an event", EVENTS_FOUND, withholdResponse, EVENTS_FOUND, "ethereum"],
  ["an answer of another chain", CLEAN, sendVerdict(1n, CLEAN), UNKNOWN, "base"],
  ["an answer about another wallet", CLEAN, sendVerdict(8453n, CLEAN, { wallet: `0x${"22".repeat(20)}` }), UNKNOWN, "base"],
  ["a verdict without a kind", CLEAN, sendVerdict(8453n, 0), UNKNOWN, "base"],
]) {
  test(`the combined verdict of ${name} is ${VerdictKind[expectedKind]}`, async (context) => {
    const { kind, chain, parts } = await createClient(context, { ethereum: sendVerdict(1n, ethereumKind), base }).getVerdict(
      wallet,
    );
    assert.deepEqual([kind, chain, parts.length, parts[0].commitIndex], [expectedKind, expectedChain, 2, 1n]);
  });
}

test("a filter that a replica would refuse is not encoded into a valid one", () => {
  const clause = {
    contracts: ["0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E2"],
    topic0s: [`0x${"33".repeat(32)}`],
    slots: ["topic1"],
  };
  const createClientWith = (filter) =>
    new CombinedClient(chains, [
      { chain: "ethereum", registryId: chains[0].registryId, policy: create(PolicySchema, { filter }) },
    ]);
  for (const [fields, expected] of [
    [{ contracts: ["0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E3"] }, /invalid EIP-55 checksum/],
    [{ contracts: [] }, /without contracts or without topic0s/],
    [{ topic0s: [] }, /without contracts or without topic0s/],
  ]) {
    assert.throws(() => createClientWith({ clauses: [clause, { ...clause, ...fields }] }), expected);
  }
  assert.throws(() => createClientWith({ clauses: [clause], encoded: Uint8Array.of(1) }), /both clauses and encoded/);
  for (const digits of ["ab".repeat(20), "AB".repeat(20)])
    createClientWith({ clauses: [{ ...clause, contracts: [`0x${digits}`] }] });
});

test("a part that became older than max_lag is read again", async (context) => {
  const kinds = [CLEAN, EVENTS_FOUND];
  const registries = {
    ethereum: () => sendVerdict(1n, kinds.shift())(),
    base: () => sleep(2000).then(sendVerdict(8453n, CLEAN)),
  };
  assert.equal((await createClient(context, registries, { maxLagMs: 1000n }).getVerdict(wallet)).kind, EVENTS_FOUND);
});

test("a book waits for a silent chain only once", async (context) => {
  const ethereum = ({ body }) => {
    const verdicts = fromBinary(BatchGetVerdictsRequestSchema, body).wallets.map((wallet) => ({
      wallet,
      chainId: 1n,
      kind: CLEAN,
    }));
    return sendMessage(BatchGetVerdictsResponseSchema, { verdicts });
  };
  const verdicts = await createClient(context, { ethereum, base: withholdResponse }).getVerdicts(Array(6000).fill(wallet));
  assert.ok(verdicts.length === 6000 && verdicts.every(({ reason }) => reason === VerdictReason.CHAIN_UNAVAILABLE));
  assert.ok(performance.now() < 30_000);
});

/** A registry that gives a wallet the outline of its last two bytes modulo outlineCount, and repeats that index as the swept timestamp. */
function createOutlineRegistry(chainId, outlineCount, maxWalletCount = 32_000) {
  return ({ body }) => {
    const packedWallets = Buffer.from(fromBinary(BatchGetVerdictsRequestSchema, body).packedWallets);
    const packedOutlineIndexes = Buffer.alloc(packedWallets.length / 10);
    for (let index = 0; index < packedWallets.length / 20; index++) {
      packedOutlineIndexes.writeUInt16LE(packedWallets.readUInt16BE(20 * index + 18) % outlineCount, 2 * index);
    }
    if (packedWallets.length / 20 > maxWalletCount) return sendLimitError();
    const outlines = Array.from({ length: outlineCount }, (_, index) => ({
      chainId,
      kind: CLEAN,
      sweptTimestamp: BigInt(index),
    }));
    return sendMessage(BatchGetVerdictsResponseSchema, { outlines, packedOutlineIndexes });
  };
}

function sendLimitError() {
  const value = Buffer.from(toBinary(ErrorDetailSchema, create(ErrorDetailSchema, { reason: Reason.LIMIT_EXCEEDED })));
  const details = [{ type: ErrorDetailSchema.typeName, value: value.toString("base64") }];
  return Response.json({ code: "resource_exhausted", message: "send fewer wallets", details }, { status: 429 });
}

for (const [name, maxWalletCount] of [
  ["", 32_000],
  [", also if one chain needs smaller batches", 700],
]) {
  test(`each wallet of a book gets its own outline of every chain${name}`, async (context) => {
    const numbers = Array.from({ length: 30_000 }, (_, index) => index >> 1);
    const wallets = numbers.map((number) => `0x${number.toString(16).padStart(40, "f")}`);
    const registries = { ethereum: createOutlineRegistry(1n, 4), base: createOutlineRegistry(8453n, 258, maxWalletCount) };
    const outlines = await createClient(context, registries).getOutlines(wallets);
    assert.deepEqual(
      outlines.map(({ parts }) => parts.map(({ verdict }) => verdict.sweptTimestamp).join()),
      wallets.map((text) => [4, 258].map((count) => Number(`0x${text.slice(-4)}`) % count).join()),
    );
  });
}

test("outlines send the checksum of an address in mixed case, and refuse a malformed address", async (context) => {
  const requests = [];
  const ethereum = (request) => {
    requests.push(fromBinary(BatchGetVerdictsRequestSchema, request.body));
    return createOutlineRegistry(1n, 1)(request);
  };
  const client = createClient(context, { ethereum, base: createOutlineRegistry(8453n, 1) });
  const digits = "0123456789abcdef".repeat(3).slice(0, 40);
  const mixedCase = `0x${digits.replace("a", "A").replace("f", "F")}`;
  await client.getOutlines([`0x${digits}`, `0X${digits.toUpperCase()}`]);
  await client.getOutlines([...Array(300).fill(wallet), mixedCase]);
  assert.equal(Buffer.from(requests[0].packedWallets).toString("hex"), digits + digits);
  assert.deepEqual(
    requests.map(({ packedChecksums }) => Buffer.from(packedChecksums).toString("hex")),
    ["", `${"00".repeat(5 * 300)}0021000000`],
  );
  for (const malformed of [
    "",
    digits,
    `${wallet}1`,
    `00${digits}`,
    ...[..."g İ€\ud800"].map((last) => wallet.slice(0, -1) + last),
  ]) {
    for (const wallets of [
      [malformed, wallet],
      [...Array(511).fill(wallet), malformed],
    ]) {
      await assert.rejects(client.getOutlines(wallets), { reason: Reason.INVALID_ARGUMENT }, malformed);
    }
  }
});

for (const [name, bytes] of [
  ["are truncated", [0, 0, 0]],
  ["exceed its outlines", [0, 0, 0, 1]],
]) {
  test(`a chain is unavailable if its packed outline indexes ${name}`, async (context) => {
    const response = { outlines: [{ chainId: 8453n, kind: CLEAN }], packedOutlineIndexes: Uint8Array.from(bytes) };
    const base = () => sendMessage(BatchGetVerdictsResponseSchema, response);
    const outlines = await createClient(context, { ethereum: createOutlineRegistry(1n, 1), base }).getOutlines([wallet, wallet]);
    assert.deepEqual(
      outlines.map(({ kind, chain }) => [kind, chain]),
      Array(2).fill([UNKNOWN, "base"]),
    );
  });
}

test("a required chain cannot be missing from the chains, or have another registry", () => {
  for (const required of [
    { chain: "arbitrum", registryId: chains[0].registryId },
    { chain: "base", registryId: chains[0].registryId },
  ]) {
    assert.throws(() => new CombinedClient(chains, [required]), { reason: Reason.INVALID_ARGUMENT });
  }
});

/** A registry whose streams send its change when they open, and whenever it is replaced, unless it is silent. */
function createStreamingRegistry(change) {
  const registry = { change, isSilent: false };
  registry.openStream = ({ signal }) => {
    let sentChange;
    const body = new ReadableStream({
      async pull(controller) {
        do await sleep(250, undefined, { signal });
        while (registry.isSilent);
        const changes = sentChange === registry.change ? [] : [{ ...registry.change, wallets: [wallet] }];
        sentChange = registry.change;
        const message = toBinary(StreamVerdictsResponseSchema, create(StreamVerdictsResponseSchema, { changes }));
        controller.enqueue(Uint8Array.of(0, 0, 0, 0, message.length, ...message));
      },
    });
    return new Response(body, { headers: { "Content-Type": "application/connect+proto" } });
  };
  return registry;
}

const cleanChange = { kind: CLEAN, cursor: 1n };
const eventChange = { kind: EVENTS_FOUND, reason: VerdictReason.EVENT_PROVEN, cursor: (1n << 62n) + 7n };

/** Returns the reports of a follower that runs during action. */
async function followDuring(client, cursors, action) {
  const [reports, controller] = [[], new AbortController()];
  const addReport = (prefix) => (change) => reports.push(`${prefix}${VerdictKind[change.kind]} ${change.chain}`.trim());
  const options = { cursors, signal: controller.signal, onChange: addReport(""), onOutage: addReport("outage ") };
  const following = client.followVerdicts([wallet], options);
  await action();
  controller.abort();
  await following;
  return reports;
}

test("a follower reports a silent chain as an outage, and another chain's event meanwhile", async (context) => {
  const [ethereum, base] = [createStreamingRegistry(cleanChange), createStreamingRegistry(cleanChange)];
  const [client, cursors] = [createClient(context, { ethereum: ethereum.openStream, base: base.openStream }), new Map()];
  const reports = await followDuring(client, cursors, async () => {
    for (const update of [{}, { isSilent: true }, { isSilent: false }, { isSilent: true }]) {
      Object.assign(base, update);
      await sleep(30_000);
    }
    ethereum.change = eventChange;
    await sleep(1000);
  });
  const expected = ["CLEAN", "outage UNKNOWN base", "outage CLEAN", "outage UNKNOWN base", "EVENTS_FOUND ethereum"];
  assert.deepEqual(reports.slice(0, expected.length), expected);
  base.isSilent = false;
  assert.deepEqual(await followDuring(client, cursors, () => sleep(5000)), [], "a resumed follower repeats nothing");
  ethereum.isSilent = true;
  assert.deepEqual(await followDuring(client, cursors, () => sleep(30_000)), [], "a silent chain keeps its event");
});
