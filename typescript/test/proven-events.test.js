import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { Account, getBuiltinPolicy, Reason, RegistryError, VerdictReason } from "../dist/index.js";

const address = `0x${"11".repeat(20)}`;
const hash = `0x${"22".repeat(32)}`;
const policy = getBuiltinPolicy("never-liquidated", 1n);
const emptySource = { prepareClaim: async ({ claim }) => ({ claim, provenMembers: new Uint8Array() }) };
const heldPosition = { height: 5n, logIndex: 0 };

/** Returns an account on a fake registry, whose history has an empty first page. */
function createFixture() {
  const fake = { positions: [], attestorEpoch: 1n, unfreezeEpoch: 0n, sealCount: 0, isSealed: false };
  const getCheckpoint = () => ({ height: 9n, attestorEpoch: fake.attestorEpoch });
  const registry = {
    getRegistry: async () => ({
      registryId: hash,
      registryEpoch: 1n,
      clockMs: 0n,
      claimCount: 0n,
      checkpoint: getCheckpoint(),
      source: { sourceId: hash, chainId: 1n, firstHeight: 0n },
      limits: { minBond: 1n, minWindowMs: 1n, maxWindowMs: 10n ** 12n },
    }),
    getBalance: async () => ({ available: 1000n }),
    getGaps: async () => ({ ranges: [{ fromHeight: 0n, throughHeight: 9n }], provenPositions: fake.positions }),
    getHistory: async ({ pageToken }) =>
      pageToken.length === 0
        ? { events: [], nextPageToken: Uint8Array.of(1) }
        : { events: fake.positions.map((position) => ({ event: { position } })), nextPageToken: new Uint8Array() },
    getClaim: async () => (fake.isSealed ? {} : Promise.reject(new RegistryError(Reason.NOT_FOUND, "no such claim"))),
    listSeries: async () => ({ checkpoint: getCheckpoint(), unfreezeEpoch: fake.unfreezeEpoch }),
    submitClaim: async ({ attestorEpoch }) => {
      if (fake.interruption) throw fake.interruption;
      if (attestorEpoch !== 0n && attestorEpoch !== fake.attestorEpoch)
        throw new RegistryError(Reason.FAILED_PRECONDITION, "attestor_epoch");
      fake.sealCount++;
      return {};
    },
  };
  const account = new Account({ registry, listClaims: async () => [] }, { address, signTypedData: async () => "0x00" });
  return { fake, account };
}

test("a seal by another device between the reads of a plan adds no claim on the newest blocks", async () => {
  const { account } = createFixture();
  let isSealed = false;
  account.client.getVerdict = async () => ({ reason: VerdictReason.HISTORY_OPEN, gaps: [] });
  account.client.registry.getGaps = async ({ policy: { target } }) => {
    const isForHead = target.case === "throughHeight";
    if (isForHead) await yieldToEventLoop();
    isSealed ||= isForHead;
    return { ranges: isSealed && !isForHead ? [] : [{ fromHeight: isSealed ? 7n : 0n, throughHeight: 9n }], provenPositions: [] };
  };
  assert.deepEqual((await account.planClaims(emptySource, { policy })).claims, []);
});

async function storeClaimThatOmitsHeldEvent() {
  const { fake, account } = createFixture();
  fake.interruption = new Error("interrupted");
  await assert.rejects(account.submitPlan(await account.planClaims(emptySource, { policy })), /interrupted/);
  Object.assign(fake, { interruption: undefined, positions: [heldPosition] });
  return { fake, account };
}

test("a plan is checked against every page of the history", async () => {
  const { fake, account } = createFixture();
  fake.positions = [heldPosition];
  const gaps = await account.client.registry.getGaps();
  account.client.registry.getGaps = async () => ({ ...gaps, provenPositions: [{ height: 10n, logIndex: 0 }] });
  await assert.rejects(account.planClaims(emptySource, { policy }), { reason: Reason.MEMBERS_MISMATCH });
});

test("a stored claim that omits a held event is deleted and not resent", async () => {
  const { fake, account } = await storeClaimThatOmitsHeldEvent();
  await assert.rejects(account.resendStoredClaim(address), /which the registry already holds/);
  assert.deepEqual([fake.sealCount, account.store.size], [0, 0]);
});

test("a stored claim that is already sealed returns its seal", async () => {
  const { fake, account } = await storeClaimThatOmitsHeldEvent();
  fake.isSealed = true;
  assert.ok(await account.resendStoredClaim(address));
});

test("a plan is not sealed after an unfreeze", async () => {
  const { fake, account } = createFixture();
  const plan = await account.planClaims(emptySource, { policy });
  Object.assign(fake, { attestorEpoch: 2n, unfreezeEpoch: 2n });
  await assert.rejects(account.submitPlan(plan), { reason: Reason.FAILED_PRECONDITION });
  assert.deepEqual([fake.sealCount, account.store.size], [0, 0]);
});

test("a plan is sealed after a rotation", async () => {
  const { fake, account } = createFixture();
  const plan = await account.planClaims(emptySource, { policy });
  fake.attestorEpoch = 2n;
  assert.equal((await account.submitPlan(plan)).length, 1);
});

for (const bond of [1n, 2n]) {
  test(`a claim stored before an unfreeze does not block a new plan with bond ${bond}`, async () => {
    const { fake, account } = await storeClaimThatOmitsHeldEvent();
    Object.assign(fake, { positions: [], attestorEpoch: 2n, unfreezeEpoch: 2n });
    await account.submitPlan(await account.planClaims(emptySource, { policy, bond }));
    assert.deepEqual([fake.sealCount, account.store.size], [1, 0]);
  });
}

test("a claim is sealed although another one covers its first heights", async () => {
  const { account } = createFixture();
  const plan = await account.planClaims(emptySource, { policy });
  account.client.registry.getGaps = async () => ({ ranges: [{ fromHeight: 2n, throughHeight: 9n }] });
  assert.equal(await account.refreshPlan(plan), plan);
  assert.equal((await account.submitPlan(plan)).length, 1);
});

test("every call of submitPlan gets its abort signal", async (context) => {
  const { account } = createFixture();
  const plan = await account.planClaims(emptySource, { policy });
  const { client } = account;
  const methods = Object.keys(client.registry).map((name) => context.mock.method(client.registry, name));
  methods.push(context.mock.method(client, "listClaims"));
  const { signal } = new AbortController();
  await account.submitPlan(plan, { signal });
  for (const call of methods.flatMap(({ mock }) => mock.calls)) assert.equal(call.arguments[1]?.signal, signal);
});

test("a plan is not sealed after a restore, which can reuse its attestor epoch", async () => {
  const { fake, account } = createFixture();
  const plan = await account.planClaims(emptySource, { policy });
  const state = await account.client.registry.getRegistry();
  account.client.registry.getRegistry = async () => ({ ...state, registryEpoch: 2n });
  await assert.rejects(account.submitPlan(plan), { reason: Reason.WRONG_EPOCH });
  assert.deepEqual([fake.sealCount, account.store.size], [0, 0]);
});
