// A plan bonds only the ranges that need it, with as few claims as lower its total bond.
import assert from "node:assert/strict";
import { appendFileSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Account, Client, createSource, getBuiltinPolicy, Reason } from "@wuyan-lending/bcr";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { startCluster, writeLiquidations } from "./cluster.js";

const temporaryDirectory = mkdtempSync(join(tmpdir(), "bcr-claim-ranges-"));
after(() => rmSync(temporaryDirectory, { recursive: true }));
const busyWallet = `0x${"7".repeat(40)}`;
const eventsPath = join(temporaryDirectory, "events.jsonl");
writeLiquidations(eventsPath, busyWallet, Array(500).fill({ height: 3 }));
const fragmentedWallet = `0x${"8".repeat(40)}`;
const fragmentedEventsPath = join(temporaryDirectory, "fragmented.jsonl");
writeLiquidations(fragmentedEventsPath, fragmentedWallet, Array(500).fill({ height: 40 }));
appendFileSync(eventsPath, readFileSync(fragmentedEventsPath));

const cluster = await startCluster("--replicas=3", "--extra-events", eventsPath);
const client = new Client(cluster);
const source = createSource([cluster.sourceUrl]);
const policy = getBuiltinPolicy("never-liquidated", 1n);
const listFromHeights = ({ claims }) => claims.map(({ scope }) => scope.fromHeight);

function createFundedAccount() {
  const signer = privateKeyToAccount(generatePrivateKey());
  cluster.runCommand("account", "transfer", "--to", signer.address, "--amount=5000");
  return new Account(client, signer);
}

/** Has another account finalize a claim on each of heights. */
function claimSingleBlocks(wallet, heights, ...flags) {
  for (const height of heights) {
    const range = [`--first-height=${height}`, `--through-height=${height}`];
    cluster.runCommand("claim", "submit", "--wallet", wallet, "--bond=1000", "--wait", ...range, ...flags);
  }
}

/** Has account seal a claim on fromHeight to throughHeight of its wallet, which stays open for an hour. */
async function sealOpenClaim(account, policy, fromHeight, throughHeight) {
  const plan = await account.planClaims(source, { policy, windowMs: 3_600_000n });
  const [prepared] = plan.claims;
  assert.deepEqual(prepared.members.events, []);
  await account.submitPlan({ ...plan, claims: [{ ...prepared, scope: { ...prepared.scope, fromHeight, throughHeight } }] });
}

test("another account's claims on single blocks cost the borrower no further bond", async () => {
  const account = createFundedAccount();
  claimSingleBlocks(account.signer.address, [1, 3]);
  const plan = await account.planClaims(source, { policy, bond: 1000n });
  assert.equal(plan.totalBond, 1000n);
  assert.equal((await account.submitPlan(plan)).length, 1);
  assert.deepEqual((await account.planClaims(source, { policy, bond: 1000n })).claims, []);
});

test("without a series, that claim reaches the head", async () => {
  const account = createFundedAccount();
  claimSingleBlocks(account.signer.address, [1], "--policy=borrows");
  const { checkpoint } = await client.registry.getRegistry({});
  const plan = await account.planClaims(source, { policy: getBuiltinPolicy("borrows", 1n), bond: 2n, windowMs: 1000n });
  assert.deepEqual(listFromHeights(plan), [0n]);
  assert.ok(plan.claims[0].scope.throughHeight >= checkpoint.height);
});

test("a plan covers the ranges that GetGaps has merged into its last one, while the series is behind", async (context) => {
  const account = createFundedAccount();
  const wallet = fragmentedWallet;
  for (const name of ["keeper-1", "keeper-2"]) {
    cluster.pauseProcess(name);
    context.after(() => cluster.resumeProcess(name));
  }
  const heights = Array.from({ length: 18 }, (_, index) => 2 * index + 1);
  for (const height of heights)
    cluster.runCommand(
      "claim",
      "submit",
      "--wallet",
      wallet,
      "--bond=1000",
      `--first-height=${height}`,
      `--through-height=${height}`,
    );
  claimSingleBlocks(wallet, heights);
  const isSeriesBehind = ({ series, checkpoint }) => (series[0].tipHeight ?? 0n) < checkpoint.height;
  while (!isSeriesBehind(await client.registry.listSeries({}))) await sleep(100);
  // With this max_age, no block of the chain is overdue. The events at height 40 raise the bond of a claim that includes them.
  const { claims } = await account.planClaims(source, { wallet, policy: { ...policy, maxAgeMs: 10n ** 13n } });
  const isPlanned = (height) => claims.some(({ scope }) => scope.fromHeight <= height && height <= scope.throughHeight);
  assert.deepEqual(
    [0n, 28n, 30n, 34n, 40n].filter((height) => !isPlanned(height)),
    [],
  );
});

test("a plan leaves the newest blocks to the series if they are exactly the 16th gap", async (context) => {
  const account = createFundedAccount();
  const wallet = account.signer.address;
  const heights = Array.from({ length: 14 }, (_, index) => 2 * index + 1);
  for (const height of heights) {
    const range = [`--first-height=${height}`, `--through-height=${height}`];
    cluster.runCommand("claim", "submit", "--wallet", wallet, "--bond=1000", ...range);
  }
  claimSingleBlocks(wallet, heights);
  const listSeries = () => client.registry.listSeries({});
  while ((await listSeries()).series[0].tipHeight === undefined) await sleep(100);
  for (const name of ["keeper-1", "keeper-2"]) {
    cluster.pauseProcess(name);
    context.after(() => cluster.resumeProcess(name));
  }
  // The claims that the keepers have already sent end at or below the next checkpoint.
  for (let round = 0; round < 2; round++) {
    const { checkpoint } = await listSeries();
    while ((await listSeries()).checkpoint.height <= checkpoint.height) await sleep(100);
  }
  const { series, checkpoint } = await listSeries();
  const target = { case: "throughHeight", value: checkpoint.height };
  const { ranges } = await client.registry.getGaps({ wallet, account: wallet, policy: { ...policy, target } });
  assert.deepEqual([ranges.length, ranges[15].throughHeight], [16, checkpoint.height]);
  const { claims } = await account.planClaims(source, { policy: { ...policy, maxAgeMs: 10n ** 13n, maxLagMs: 3_600_000n } });
  assert.deepEqual(
    claims.map(({ scope }) => [scope.fromHeight, scope.throughHeight]),
    [[0n, series[0].definition.firstHeight - 1n]],
  );
});

test("a plan covers the ranges that GetGaps has merged around an open claim of the account", async () => {
  const account = createFundedAccount();
  const wallet = account.signer.address;
  const heights = Array.from({ length: 18 }, (_, index) => 2 * index + 1);
  for (const height of heights) {
    const range = [`--first-height=${height}`, `--through-height=${height}`];
    cluster.runCommand("claim", "submit", "--wallet", wallet, "--bond=1000", ...range);
  }
  claimSingleBlocks(wallet, heights);
  await sealOpenClaim(account, policy, 50n, 60n);
  const plan = await account.planClaims(source, { policy });
  assert.deepEqual(listFromHeights(plan), [0n]);
  assert.equal((await account.submitPlan(plan)).length, 1);
  assert.deepEqual((await account.planClaims(source, { policy })).claims, []);
});

test("a plan covers the heights around an open claim with a smaller bond", async () => {
  const account = createFundedAccount();
  await sealOpenClaim(account, policy, 5n, 20n);
  const plan = await account.planClaims(source, { policy, bond: 1000n });
  assert.deepEqual(listFromHeights(plan), [0n]);
  assert.equal((await account.submitPlan(plan)).length, 1);
  assert.deepEqual((await account.planClaims(source, { policy, bond: 1000n })).claims, []);
});

test("a gap between two open claims is not one of the newest blocks", async () => {
  const account = createFundedAccount();
  const borrows = { ...getBuiltinPolicy("borrows", 1n), maxAgeMs: 10n ** 13n };
  const plan = await account.planClaims(source, { policy: borrows, windowMs: 3_600_000n });
  const [prepared] = plan.claims;
  for (const heights of [{ throughHeight: 10n }, { fromHeight: 20n }])
    await account.submitPlan({ ...plan, claims: [{ ...prepared, scope: { ...prepared.scope, ...heights } }] });
  const { claims } = await account.planClaims(source, { policy: borrows });
  assert.deepEqual(
    claims.map(({ scope }) => [scope.fromHeight, scope.throughHeight]),
    [[11n, 19n]],
  );
});

test("final claims within the blocks after an open claim cost no second bond", async () => {
  const account = createFundedAccount();
  // No series has these terms, and with this max_age no block of the chain is overdue.
  const borrows = { ...getBuiltinPolicy("borrows", 1n), maxAgeMs: 10n ** 13n };
  await account.submitPlan(await account.planClaims(source, { policy: borrows, windowMs: 3_600_000n }));
  const [{ claim }] = await client.listClaims({ account: account.signer.address });
  const height = claim.scope.throughHeight + 2n;
  while ((await client.registry.getRegistry({})).checkpoint.height <= height) await sleep(100);
  claimSingleBlocks(account.signer.address, [height], "--policy=borrows");
  assert.deepEqual(listFromHeights(await account.planClaims(source, { policy: borrows })), []);
});

test("a plan for a policy with a fixed height claims nothing above it", async () => {
  const account = createFundedAccount();
  const fixedPolicy = { ...policy, target: { case: "throughHeight", value: 2n } };
  claimSingleBlocks(account.signer.address, [0]);
  const { claims } = await account.planClaims(source, { policy: fixedPolicy });
  assert.deepEqual(
    claims.map(({ scope }) => [scope.fromHeight, scope.throughHeight]),
    [[1n, 2n]],
  );
  claimSingleBlocks(account.signer.address, [1, 2]);
  assert.deepEqual((await account.planClaims(source, { policy: fixedPolicy })).claims, []);
});

test("a claim spans events between gaps only if it lists them, and they raise its bond by less than it saves", async () => {
  const account = createFundedAccount();
  claimSingleBlocks(busyWallet, [1, 3, 5]);
  const request = { wallet: busyWallet, policy, bond: 1000n };
  const emptySource = { prepareClaim: async ({ claim }) => ({ claim, provenMembers: new Uint8Array() }) };
  await assert.rejects(account.planClaims(emptySource, request), { reason: Reason.MEMBERS_MISMATCH });
  assert.deepEqual(listFromHeights(await account.planClaims(source, request)), [0n]);
  assert.deepEqual(listFromHeights(await account.planClaims(source, { ...request, bond: 0n })), [0n, 4n]);
});

test("the gaps on both sides of an open claim of the account are sealed", async () => {
  const account = createFundedAccount();
  const { terms, claims } = await account.planClaims(source, { policy, windowMs: 3_600_000n });
  const scope = { ...claims[0].scope, fromHeight: 5n, throughHeight: 5n };
  await account.submitPlan({ terms, claims: [{ ...claims[0], scope }] });
  const plan = await account.planClaims(source, { policy });
  assert.deepEqual(listFromHeights(plan), [0n]);
  assert.equal((await account.submitPlan(plan)).length, 1);
  assert.deepEqual((await account.planClaims(source, { policy })).claims, []);
});

test("raised limits apply only to new claims", async () => {
  const account = createFundedAccount();
  cluster.runCommand("claim", "submit", "--wallet", account.signer.address, "--through-height=20", "--wait");
  const tokenFlag = `--token-file=${cluster.dataDirectory}/operator.token`;
  cluster.runCommand("cluster", "set-limits", "--min-bond=777", "--min-window=1h", tokenFlag);
  const plan = await account.planClaims(source, { policy });
  assert.deepEqual([listFromHeights(plan), plan.totalBond, plan.terms.windowMs], [[21n], 777n, 3_600_000n]);
  assert.deepEqual(listFromHeights(await account.planClaims(source, { policy, bond: 777n })), [0n]);
});
