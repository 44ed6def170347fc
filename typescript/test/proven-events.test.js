import assert from "node:assert/strict";
import { test } from "node:test";
import { Account, getBuiltinPolicy, Reason, RegistryError } from "../dist/index.js";

const address = `0x${"11".repeat(20)}`;
const hash = `0x${"22".repeat(32)}`;
const policy = getBuiltinPolicy("never-liquidated", 1n);
const emptySource = { prepareClaim: async ({ claim }) => ({ claim, provenMembers: new Uint8Array() }) };
const heldPosition = { height: 5n, logIndex: 0 };

/** Returns an account on a fake registry. */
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
    planClaims: async () => ({
      ranges: [{ fromHeight: 0n, throughHeight: 9n, minMemberCount: 0 }],
      context: { ...(await registry.getRegistry()), sourceId: hash, checkpointEpoch: fake.attestorEpoch },
    }),
    listRequiredMembers: async () => ({
      heights: fake.positions.map(({ height }) => height),
      logIndexes: fake.positions.map(({ logIndex }) => logIndex),
    }),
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
  const account = new Account({ registry }, { address, signTypedData: async () => "0x00" });
  return { fake, account };
}

async function storeClaimThatOmitsHeldEvent() {
  const { fake, account } = createFixture();
  fake.interruption = new Error("interrupted");
  await assert.rejects(account.submitPlan(await account.planClaims(emptySource, { policy })), /interrupted/);
  Object.assign(fake, { interruption: undefined, positions: [heldPosition] });
  return { fake, account };
}

test("a plan is checked against an event that was proven during the call of the source", async () => {
  const { fake, account } = createFixture();
  const prepareClaim = (request) => {
    fake.positions = [heldPosition];
    return emptySource.prepareClaim(request);
  };
  await assert.rejects(account.planClaims({ prepareClaim }, { policy }), { reason: Reason.MEMBERS_MISMATCH });
});

for (const [fromHeight, expectedListCount] of [
  [0n, 0],
  [6n, 1],
]) {
  test(`a claim that is unclaimed from height ${fromHeight} is checked with ${expectedListCount} further calls`, async (context) => {
    const { fake, account } = createFixture();
    const { registry } = account.client;
    const plan = await account.planClaims(emptySource, { policy });
    fake.positions = [heldPosition];
    const requiredMembers =
      fromHeight > heldPosition.height ? { heights: [], logIndexes: [] } : await registry.listRequiredMembers();
    registry.planClaims = async ({ listsRequiredMembers }) => ({
      ranges: [{ fromHeight, throughHeight: 9n, minMemberCount: 0, ...(listsRequiredMembers && { requiredMembers }) }],
    });
    const { mock } = context.mock.method(registry, "listRequiredMembers");
    const { mock: signer } = context.mock.method(account.signer, "signTypedData");
    await assert.rejects(account.submitPlan(plan), { reason: Reason.MEMBERS_MISMATCH });
    assert.deepEqual([mock.callCount(), signer.callCount()], [expectedListCount, 0]);
  });
}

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
  account.client.registry.planClaims = async () => ({ ranges: [{ fromHeight: 2n, throughHeight: 9n, minMemberCount: 0 }] });
  assert.equal(await account.refreshPlan(plan), plan);
  assert.equal((await account.submitPlan(plan)).length, 1);
});

test("every call of planClaims and submitPlan gets its abort signal", async (context) => {
  const { account } = createFixture();
  const { registry } = account.client;
  const planned = await registry.planClaims();
  registry.planClaims = async () => planned;
  const methods = Object.keys(registry).map((name) => context.mock.method(registry, name));
  methods.push(context.mock.method(emptySource, "prepareClaim"));
  const { signal } = new AbortController();
  await account.submitPlan(await account.planClaims(emptySource, { policy }, { signal }), { signal });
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
