import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync, cpSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import {
  Account,
  ClaimStatus,
  Client,
  createSource,
  getBuiltinPolicy,
  PrepareClaimResponseSchema,
  parseGenesis,
  Reason,
  RegistryError,
  SubmitClaimRequestSchema,
  VerdictKind,
  VerdictReason,
} from "@wuyan-lending/bcr";
import { numberToHex } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { onceLiquidatedWallet, repositoryDirectory, startCluster, writeLiquidations } from "./cluster.js";

const temporaryDirectory = mkdtempSync(join(tmpdir(), "bcr-package-"));
after(() => rmSync(temporaryDirectory, { recursive: true }));

const busyWallet = `0x${"7".repeat(40)}`;
const eventsPath = join(temporaryDirectory, "events.jsonl");
const busyEventCount = 10_021;
const describeLiquidation = (_, index) => ({ height: index % 900, data: `0x${"ab".repeat(index % 300)}` });
writeLiquidations(eventsPath, busyWallet, Array.from({ length: busyEventCount }, describeLiquidation));
const singleEventPath = join(temporaryDirectory, "single-event.jsonl");
writeLiquidations(singleEventPath, onceLiquidatedWallet, [{ height: 300 }]);
appendFileSync(eventsPath, readFileSync(singleEventPath));

const cluster = await startCluster("--replicas=3", "--extra-events", eventsPath);
const client = new Client(cluster);
const source = createSource([cluster.sourceUrl]);
const policy = getBuiltinPolicy("never-liquidated", 1n);
const manyWallets = Array.from({ length: 10_001 }, (_, index) => numberToHex(2n ** 159n - BigInt(index), { size: 20 }));

function createFundedSigner() {
  const signer = privateKeyToAccount(generatePrivateKey());
  cluster.runCommand("account", "transfer", "--to", signer.address, "--amount=5000");
  return signer;
}

test("a program outside the workspace compiles and runs against the packed archive", () => {
  const runProgram = (name, ...args) => execFileSync(name, args, { cwd: temporaryDirectory, encoding: "utf8", stdio: "pipe" });
  cpSync(join(import.meta.dirname, "testdata/consumer"), temporaryDirectory, { recursive: true });
  runProgram("npm", "pack", join(repositoryDirectory, "typescript"));
  const archiveName = readdirSync(temporaryDirectory).find((name) => name.endsWith(".tgz"));
  runProgram("npm", "install", "--prefix=.", "--prefer-offline", "--no-audit", `./${archiveName}`);
  runProgram(
    join(repositoryDirectory, "node_modules/.bin/tsc"),
    "--strict",
    "--skipLibCheck",
    "--module",
    "nodenext",
    "consumer.ts",
  );
  const key = generatePrivateKey();
  cluster.runCommand("account", "transfer", "--to", privateKeyToAccount(key).address, "--amount=5000");
  const script = 'import("./consumer.js").then((consumer) => consumer.proveClean(...process.argv.slice(1))).then(console.log)';
  assert.equal(runProgram("node", "--eval", script, JSON.stringify(cluster.genesis), cluster.sourceUrl, key), "CLEAN\n");
});

test("a history of over 10,000 events becomes two claims, each with its minimum bond", async () => {
  const account = new Account(client, createFundedSigner());
  const plan = await account.planClaims(source, { wallet: busyWallet, policy });
  const [first, second] = plan.claims;
  assert.equal(first.members.events.length + second.members.events.length, busyEventCount);
  await assert.rejects(account.submitPlan({ ...plan, claims: [{ ...first, bond: first.bond - 1n }] }), {
    reason: Reason.BOND_OUT_OF_RANGE,
  });
  const seals = await account.submitPlan(plan);
  assert.deepEqual((await client.registry.listMembers({ claimId: seals[0].claimId })).members, first.members.events);
  for (const { claimId } of seals) {
    cluster.runCommand("claim", "wait", claimId);
    assert.equal((await client.registry.getClaim({ claimId })).claim.status, ClaimStatus.FINAL);
  }
});

test("a claim that another device seals during the wallet's prompt is not bonded again", async () => {
  const signer = createFundedSigner();
  const otherDevice = new Account(client, signer);
  const plan = await otherDevice.planClaims(source, { policy, bond: 1000n, windowMs: 3_600_000n });
  const signTypedData = (typedData) => otherDevice.submitPlan(plan).then(() => signer.signTypedData(typedData));
  assert.deepEqual(await new Account(client, { address: signer.address, signTypedData }).submitPlan(plan), []);
  assert.equal((await client.registry.getBalance({ account: signer.address })).escrowed, 1000n);
});

test("blocks that the keepers have not claimed yet cost the borrower no second bond", async (context) => {
  const getHeadHeight = async () => (await client.registry.getRegistry({})).checkpoint.height;
  for (const name of ["keeper-1", "keeper-2"]) {
    cluster.pauseProcess(name);
    context.after(() => cluster.resumeProcess(name));
  }
  const claimedHeight = await getHeadHeight();
  while ((await getHeadHeight()) === claimedHeight) await sleep(100);
  const { claims } = await new Account(client, createFundedSigner()).planClaims(source, { policy });
  assert.deepEqual(
    claims.map(({ scope }) => scope.fromHeight),
    [0n],
  );
});

/** No series covers this policy, so each new block opens a gap. */
const policyWithoutSeries = {
  ...policy,
  filterHash: "",
  filter: { ...policy.filter, clauses: ["aave-v2", "borrows"].flatMap((name) => getBuiltinPolicy(name, 1n).filter.clauses) },
};

test("every claim of a history that is split in a recent block is sealed", async () => {
  const account = new Account(client, createFundedSigner());
  const plan = await account.planClaims(source, { wallet: busyWallet, policy: policyWithoutSeries });
  assert.equal(plan.claims.length, 2);
  assert.equal((await account.submitPlan(plan)).length, 2);
});

test("a plan covers the tail once the verdict lacks nothing else", async () => {
  const account = new Account(client, createFundedSigner());
  const request = { policy: policyWithoutSeries };
  const plan = await account.planClaims(source, request);
  const [{ claimId }] = await account.submitPlan(plan);
  cluster.runCommand("claim", "wait", claimId);
  while ((await client.getVerdict(account.signer.address, request.policy)).reason !== VerdictReason.TAIL_UNCLAIMED)
    await sleep(100);
  const { claims } = await account.planClaims(source, request);
  assert.deepEqual(
    claims.map(({ scope }) => scope.fromHeight),
    [plan.claims[0].scope.throughHeight + 1n],
  );
});

test("a plan replaces, once, an open claim of the account that becomes final too late for max_age", async () => {
  const signer = createFundedSigner();
  const account = new Account(client, signer);
  const planClaims = (windowMs, bond) => account.planClaims(source, { policy: policyWithoutSeries, windowMs, bond });
  const hourMs = 3_600_000n;
  await assert.rejects(planClaims(48n * hourMs, 500n), { reason: Reason.WINDOW_OUT_OF_RANGE, message: /that counts is 23h/ });
  const lenientRequest = { policy: { ...policyWithoutSeries, maxAgeMs: 96n * hourMs }, windowMs: 48n * hourMs, bond: 500n };
  assert.equal((await account.submitPlan(await account.planClaims(source, lenientRequest))).length, 1);
  const getHeadHeight = async () => (await client.registry.getRegistry({})).checkpoint.height;
  for (const claimedHeight = await getHeadHeight(); (await getHeadHeight()) === claimedHeight;) await sleep(100);
  assert.deepEqual((await account.planClaims(source, lenientRequest)).claims, []);
  assert.equal((await planClaims(hourMs, 500n)).claims[0]?.scope.fromHeight, 0n);

  const plan = await planClaims(hourMs, 1000n);
  const submitClaim = client.registry.submitClaim;
  client.registry.submitClaim = () => {
    client.registry.submitClaim = submitClaim;
    return Promise.reject(new RegistryError(Reason.OUTCOME_UNKNOWN, "the request was lost", { retryable: true }));
  };
  assert.equal((await account.submitPlan(plan)).length, 1);
  assert.deepEqual(await account.submitPlan(plan), []);
  assert.deepEqual((await planClaims(hourMs / 2n, 1000n)).claims, []);
  assert.equal((await client.registry.getBalance({ account: signer.address })).escrowed, 1500n);
});

test("a client with the genesis file of another registry gets no verdict", async () => {
  const genesis = parseGenesis(JSON.stringify(cluster.genesis));
  await new Client(genesis).getVerdict(busyWallet, policy);
  const otherClient = new Client({ ...genesis, registryId: numberToHex(1, { size: 32 }) });
  await assert.rejects(otherClient.getVerdict(busyWallet, policy), { reason: Reason.WRONG_REGISTRY });
  const onChange = () => assert.fail("received a verdict");
  await assert.rejects(otherClient.followVerdicts([busyWallet], policy, { onChange }), { reason: Reason.WRONG_REGISTRY });
});

test("a source whose claim fails a check is replaced by the next", async () => {
  let dishonestHost;
  const fetchFromSource = async (url, request) => {
    const { host, pathname } = new URL(url);
    const response = await fetch(cluster.sourceUrl + pathname, request);
    if (!pathname.endsWith("PrepareClaim")) return response;
    dishonestHost ??= host;
    const prepared = fromBinary(PrepareClaimResponseSchema, new Uint8Array(await response.arrayBuffer()));
    if (host === dishonestHost) prepared.provenMembers = new Uint8Array();
    return new Response(toBinary(PrepareClaimResponseSchema, prepared), { headers: { "Content-Type": "application/proto" } });
  };
  cluster.runCommand("claim", "submit", "--wallet", onceLiquidatedWallet, "--window=1h");
  const sources = createSource(["http://a.invalid", "http://b.invalid"], { fetch: fetchFromSource });
  const { claims } = await new Account(client, createFundedSigner()).planClaims(sources, {
    wallet: onceLiquidatedWallet,
    policy,
  });
  assert.equal(claims[0].members.events.length, 1);
});

test("followVerdicts reports each wallet of several streams once, and a rejected change again", async () => {
  const cursors = new Map();
  async function listChangedWallets() {
    const following = new AbortController();
    const changed = [];
    const onChange = (change) => changed.push(...change.wallets);
    // A fixed height keeps the verdicts constant.
    const fixedPolicy = { ...policy, target: { case: "throughHeight", value: 10n } };
    await client.followVerdicts(manyWallets, fixedPolicy, {
      cursors,
      onChange,
      onCurrent: () => following.abort(),
      signal: following.signal,
    });
    return changed.sort();
  }
  const rejectChange = () => Promise.reject(new Error("the database is down"));
  await assert.rejects(client.followVerdicts(manyWallets, policy, { cursors, onChange: rejectChange }), /database is down/);
  assert.equal(cursors.size, 0);
  assert.deepEqual(await listChangedWallets(), manyWallets.toSorted());
  assert.deepEqual(await listChangedWallets(), []);
});

test("followVerdicts reports an outage and its end once, also across a restart", async () => {
  const wallet = `0x${"c1".repeat(20)}`;
  cluster.runCommand("claim", "submit", "--wallet", wallet, "--wait");
  const cursors = new Map();
  /** Follows the wallet until the first call of a handler for which isLast holds, and returns the calls. */
  async function followUntil(isLast) {
    const following = new AbortController();
    const calls = [];
    const recordCall = ({ wallets, reason }) => {
      calls.push(`${wallets.length} wallets, ${reason === 0 ? "clean" : "not clean"}`);
      if (isLast(calls.at(-1))) following.abort();
    };
    await client.followVerdicts([wallet], policy, {
      cursors,
      onChange: recordCall,
      onOutage: recordCall,
      signal: following.signal,
    });
    return calls;
  }
  await followUntil((call) => call === "1 wallets, clean");
  const keeperNames = ["keeper-1", "keeper-2"];
  for (const name of keeperNames) cluster.pauseProcess(name);
  try {
    assert.deepEqual(await followUntil(() => true), ["0 wallets, not clean"]);
  } finally {
    for (const name of keeperNames) cluster.resumeProcess(name);
  }
  assert.deepEqual(await followUntil(() => true), ["0 wallets, clean"]);
});

test("followVerdicts rejects an invalid wallet", async () => {
  for (const wallet of ["0x12", `0x${"aB".repeat(20)}`]) {
    await assert.rejects(client.followVerdicts([wallet], policy, { onChange() {} }), { reason: Reason.INVALID_ARGUMENT });
  }
});

test("a refused claim is not kept for a resend", async () => {
  const store = new Map();
  const account = new Account(client, createFundedSigner(), store);
  const plan = await account.planClaims(source, { policy, bond: 5001n });
  await assert.rejects(account.submitPlan(plan), { reason: Reason.INSUFFICIENT_FUNDS });
  assert.equal(store.size, 0);
});

test("a transfer whose responses are lost moves funds once", async () => {
  let lostCount = 0;
  const loseResponses = async (url, request) => {
    const response = await fetch(url, request);
    if (url.endsWith("SubmitTransfer") && lostCount++ < 4) throw new TypeError("connection reset");
    return response;
  };
  const signer = createFundedSigner();
  await new Account(new Client({ replicaUrls: cluster.replicaUrls, fetch: loseResponses, retryTimeoutMs: 1 }), signer).transfer(
    busyWallet,
    700n,
  );
  assert.equal((await client.registry.getBalance({ account: signer.address })).available, 4300n);
});

test("getVerdicts keeps the order of more wallets than one request takes", async () => {
  assert.deepEqual(
    (await client.getVerdicts(manyWallets, policy)).map(({ wallet }) => wallet),
    manyWallets,
  );
});

test("a verdict ages on the lender's clock", async (context) => {
  const { address } = createFundedSigner();
  cluster.runCommand("claim", "submit", "--wallet", address, "--wait");
  assert.equal((await client.getVerdict(address, policy)).kind, VerdictKind.CLEAN);
  const twoHoursLater = Date.now() + 7_200_000;
  context.mock.method(Date, "now", () => twoHoursLater);
  assert.equal((await client.getVerdict(address, policy)).kind, VerdictKind.UNKNOWN);
});

test("a stored claim is not resent once a series with a longer window covers its range", async () => {
  const signer = createFundedSigner();
  const account = new Account(client, signer);
  const plan = await account.planClaims(source, { policy: getBuiltinPolicy("spark", 1n), windowMs: 60_000n });
  const submitClaim = client.registry.submitClaim;
  client.registry.submitClaim = () => {
    client.registry.submitClaim = submitClaim;
    throw new Error("interrupted");
  };
  await assert.rejects(account.submitPlan(plan), /interrupted/);
  const seriesArguments = ["--policy=spark", "--first-height=0", "--window=1h"];
  cluster.runCommand("series", "add", `--token-file=${cluster.dataDirectory}/operator.token`, ...seriesArguments);
  while ((await account.refreshPlan(plan)).claims.length > 0) await sleep(100);
  assert.equal(await account.resendStoredClaim(signer.address), undefined);
  assert.equal(account.store.size, 0);
  assert.equal((await client.registry.getBalance({ account: signer.address })).escrowed, 0n);
});

test("two claims that an earlier release stored lock one bond if they are resent together", async () => {
  const signer = createFundedSigner();
  const accounts = [new Account(new Client(cluster), signer), new Account(new Client(cluster), signer)];
  const interrupt = () => {
    throw new Error("interrupted after signing");
  };
  for (const account of accounts) {
    const plan = await account.planClaims(source, { policy, bond: 1000n, windowMs: 3_600_000n });
    await assert.rejects(account.submitPlan(plan, { onStored: interrupt }), /interrupted after signing/);
    // v0.4.0 stored only these fields.
    const [[key, stored]] = account.store;
    const { claim, signature, provenMembers } = fromBinary(SubmitClaimRequestSchema, stored);
    account.store.set(
      key,
      toBinary(SubmitClaimRequestSchema, create(SubmitClaimRequestSchema, { claim, signature, provenMembers })),
    );
  }
  const arrivals = accounts.map(
    ({ client: { registry } }) =>
      new Promise((resolve) => {
        const { submitClaim } = registry;
        registry.submitClaim = async (request) => {
          resolve();
          await Promise.all(arrivals);
          return submitClaim(request);
        };
      }),
  );
  const seals = await Promise.all(accounts.map((account) => account.resendStoredClaim(signer.address)));
  assert.equal(seals.filter(Boolean).length, 1);
  assert.equal((await client.registry.getBalance({ account: signer.address })).escrowed, 1000n);
  assert.deepEqual(
    accounts.map(({ store }) => store.size),
    [0, 0],
  );
});
