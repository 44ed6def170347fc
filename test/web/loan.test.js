import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, formatCertificate, getBuiltinPolicy, parseGenesis, VerdictKind } from "@wuyan-lending/bcr";
import { borrow, deployLoan, startEvm } from "bcr-contracts";
import { Underwriter } from "bcr-underwriting";
import { parseEther } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { createSiweMessage } from "viem/siwe";
import { openBorrowerPage, submitClaim } from "./borrower-page.js";
import { startBrowser, waitForTextInView } from "./browser.js";
import { startCluster } from "./cluster.js";

const [cluster, browser, evm] = await Promise.all([startCluster(), startBrowser(), startEvm()]);
after(evm.stop);

const domain = "lender.example";
const genesis = parseGenesis(JSON.stringify(cluster.genesis));
const policy = { ...getBuiltinPolicy("never-liquidated", genesis.chainId), minBond: 1000n };
const policyFlags = ["--policy=never-liquidated", "--min-bond=1000"];
const underwriter = new Underwriter({ domain, genesis, policy, chainClient: evm.client });

/** Returns a sign-in message and its signature by account. */
async function createSignIn(account, overrides) {
  const fields = {
    address: account.address,
    domain,
    uri: `https://${domain}`,
    version: "1",
    chainId: 1,
    nonce: underwriter.issueNonce(),
  };
  const message = createSiweMessage({ ...fields, ...overrides });
  return [message, await account.signMessage({ message })];
}

/** Follows wallet until the test ends. The emitter has one event for each name of a verdict kind. */
function startMonitor(context, client, wallet, cursors) {
  const emitter = new EventEmitter();
  const following = new AbortController();
  context.after(() => following.abort());
  const onChange = (change) => emitter.emit(VerdictKind[change.kind], change);
  client
    .followVerdicts([wallet], policy, { cursors, onChange, signal: following.signal })
    .catch((error) => emitter.emit("error", error));
  return emitter;
}

test("an applicant goes from the browser to a certificate, a loan, and an alert for a later liquidation", {
  timeout: 120_000,
}, async (context) => {
  const { page, wallet } = await openBorrowerPage(context, cluster, browser);
  const { account } = wallet;
  const { address } = account;
  const refusal = await underwriter.assessApplicant(...(await createSignIn(account)));
  assert.deepEqual([refusal.verdict.kind, refusal.certificate], [VerdictKind.UNKNOWN, undefined]);

  await submitClaim(page);
  await waitForTextInView(page, "Verdict: CLEAN");

  const applicationTimeMs = Date.now();
  const { certificate } = await underwriter.assessApplicant(...(await createSignIn(account)));
  const certificatePath = join(cluster.dataDirectory, "certificate.json");
  writeFileSync(certificatePath, formatCertificate(certificate));
  const report = cluster.runCommand("certificate", "verify", certificatePath, "--wallet", address, ...policyFlags);
  assert.equal(report.verdict.kind, "VERDICT_KIND_CLEAN");
  assert.ok(report.verdict.swept_timestamp * 1000 > applicationTimeMs, "the certificate covers the application");

  const requirements = JSON.parse(cluster.runTextCommand("certificate", "requirements", ...policyFlags));
  const takeLoan = async (proof) =>
    borrow(evm.client, await deployLoan(evm.client, requirements), JSON.parse(formatCertificate(proof)), account);
  const gasBudget = parseEther("0.01");
  await evm.client.setBalance({ address, value: gasBudget });
  await takeLoan(certificate);
  assert.ok((await evm.client.getBalance({ address })) > gasBudget, "the applicant receives the principal");

  const client = new Client(genesis);
  const monitor = startMonitor(context, client, address);
  const [{ cursor }] = await once(monitor, "CLEAN");
  const streamReplica = cluster.getReplicaName(client.currentUrl);
  cluster.pauseProcess(streamReplica);
  context.after(() => cluster.resumeProcess(streamReplica));
  const [[alert], height] = await Promise.all([once(monitor, "EVENTS_FOUND"), cluster.liquidateWallet(address)]);
  assert.deepEqual([alert.wallets, alert.event.position.height], [[address.toLowerCase()], BigInt(height)]);

  const restartedMonitor = startMonitor(context, client, address, new Map([[address.toLowerCase(), cursor]]));
  assert.deepEqual(await once(restartedMonitor, "EVENTS_FOUND"), [alert]);
  await assert.rejects(takeLoan((await client.certifyVerdict(address, policy)).certificate), /NotClean/);
  await waitForTextInView(page, "Verdict: EVENTS FOUND");
});

const applicant = privateKeyToAccount(generatePrivateKey());

for (const [field, value] of Object.entries({ address: `0x${"1".repeat(40)}`, domain: "other.example", chainId: 10 })) {
  test(`a sign-in with another ${field} is refused`, async () => {
    await assert.rejects(
      underwriter.assessApplicant(...(await createSignIn(applicant, { [field]: value }))),
      /expected a sign-in/,
    );
  });
}

test("a replayed sign-in is refused", async () => {
  const signIn = await createSignIn(applicant);
  await underwriter.assessApplicant(...signIn);
  await assert.rejects(underwriter.assessApplicant(...signIn), /nonce/);
});
