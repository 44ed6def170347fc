// A lender and a borrower of two chains. The wallets that cluster.js liquidates use contracts of Ethereum, so they are clean on Base.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import {
  CombinedClient,
  CombinedService,
  checkBounds,
  EventKind,
  formatCombinedCertificate,
  parseChains,
  parseRequirements,
  VerdictKind,
  verifyCombinedCertificate,
  verifyCombinedSummary,
  waitUntilCovered,
} from "@wuyan-lending/bcr";
import { borrow, deployLoan, startEvm } from "bcr-contracts";
import { getAddress, keccak256, parseEther, toHex } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { clickButton, installWallet, servePage, submitClaim } from "./borrower-page.js";
import { phoneViewport, startBrowser } from "./browser.js";
import { onceLiquidatedWallet, startCluster, twiceLiquidatedWallet } from "./cluster.js";
import { makeWallet, waitForSection } from "./explorer-page.js";

const cluster = await startCluster("--replicas=1", "--chain", "base", "--chain", "ethereum");
const browser = await startBrowser();
const chains = parseChains(readFileSync(cluster.genesisPath, "utf8"));
const requirements = parseRequirements(cluster.runCommand("policy", "requirements"));
const client = new CombinedClient(chains, requirements);
const cleanWallet = makeWallet(1);
const [baseUrl] = cluster.replicaUrls;

before(
  async ({ signal }) => {
    for (const { name } of chains) cluster.runTextCommand("series", "add", "--chain", name, "--first-height=0");
    while ((await client.getVerdict(cleanWallet)).kind !== VerdictKind.CLEAN) await sleep(200, null, { signal });
  },
  { timeout: 120_000 },
);

async function openWallet(context, wallet) {
  const page = await browser.openPage(context, { viewport: phoneViewport });
  await page.goto(`${baseUrl}/#/wallet/${wallet}`);
  return page;
}

test("a summary of all chains verifies offline, and not with another count or as a verdict", async () => {
  const wallet = twiceLiquidatedWallet;
  const { summary, certificate } = await client.certifySummary(wallet);
  const required = { chains, requirements, wallet };
  const verified = await verifyCombinedSummary(certificate, required);
  assert.deepEqual(verified.tallies, summary.tallies);
  assert.deepEqual(verified.tallies, (await client.getSummaries([wallet]))[0].tallies);
  assert.deepEqual([verified.tallies[0].kind, verified.tallies[0].count], [EventKind.LIQUIDATION, 2n]);
  assert.deepEqual([checkBounds(verified, { atMost: 2n }), checkBounds(verified, { atMost: 1n })], ["MET", "NOT_MET"]);
  assert.equal(checkBounds({ ...verified, complete: false }, { atMost: 2n }), "UNKNOWN");
  const path = join(cluster.dataDirectory, "summary.json");
  writeFileSync(path, formatCombinedCertificate(certificate));
  assert.match(cluster.runTextCommand("certificate", "verify", path, "--at-most=2"), /^Result +MET/);

  await assert.rejects(verifyCombinedCertificate(certificate, required), { code: "WrongWallet" });
  await assert.rejects(verifyCombinedSummary({ parts: certificate.parts.slice(0, 1) }, required), { code: "WrongChains" });
  certificate.parts[1].summary.tallies[0].count = 1n;
  await assert.rejects(verifyCombinedSummary(certificate, required), { code: "InvalidSignatures" });
  writeFileSync(path, formatCombinedCertificate(certificate));
  assert.throws(() => cluster.runTextCommand("certificate", "verify", path, "--at-most=2"), /signatures are invalid/);
});

test("one HTTP stream follows all chains, and resumes from one cursor", async () => {
  const service = createClient(CombinedService, createConnectTransport({ baseUrl }));
  const wallets = [cleanWallet, onceLiquidatedWallet];
  const readChanges = async (cursors) => {
    const [changes, controller] = [new Map(), new AbortController()];
    for await (const response of service.streamCombinedVerdicts(
      { wallets, requirements, cursors },
      { signal: controller.signal },
    )) {
      for (const change of response.changes) for (const wallet of change.wallets) changes.set(wallet, change);
      if (response.cleanVerdictsCurrent && response.pendingCount === 0) break;
    }
    controller.abort();
    return wallets.map((wallet) => changes.get(wallet));
  };
  const [clean, liquidated] = await readChanges([]);
  assert.deepEqual([clean.kind, liquidated.kind, liquidated.chain], [VerdictKind.CLEAN, VerdictKind.EVENTS_FOUND, "ethereum"]);
  const [unchanged, missed] = await readChanges([clean.cursor, clean.cursor]);
  assert.deepEqual([unchanged, missed.cursor], [undefined, liquidated.cursor]);
});

test("verdicts and outlines of a book name the chain of an event", async () => {
  const wallets = [cleanWallet, onceLiquidatedWallet, makeWallet(2)];
  for (const verdicts of [await client.getVerdicts(wallets), await client.getOutlines(wallets)]) {
    assert.deepEqual(
      verdicts.map(({ kind, chain }) => `${VerdictKind[kind]} ${chain}`),
      ["CLEAN ", "EVENTS_FOUND ethereum", "CLEAN "],
    );
  }
});

test("replicas verify the checksums of a book of outlines, also in its largest batches", async () => {
  const checksummed = Array.from({ length: 100 }, (_, index) => getAddress(keccak256(toHex(index)).slice(0, 42)));
  const wallets = [...checksummed, onceLiquidatedWallet];
  const outlines = await client.getOutlines(Array.from({ length: 500_000 }, (_, index) => wallets[index % 101]));
  assert.ok(outlines.every(({ kind }, index) => kind === (index % 101 === 100 ? VerdictKind.EVENTS_FOUND : VerdictKind.CLEAN)));
  const mistyped = checksummed[0].replace(/[a-f]/, (letter) => letter.toUpperCase());
  await assert.rejects(client.getOutlines([...wallets, mistyped]), /invalid EIP-55 checksum/);
});

test("one certificate verifies in TypeScript, the CLI and the contract, and not with only the clean chain's part", async () => {
  const { client: evm, stop } = await startEvm();
  after(stop);
  const loan = await deployLoan(evm, cluster.runCommand("certificate", "requirements"));
  const borrowWith = async (certificate, wallet) => {
    await evm.setBalance({ address: wallet, value: parseEther("1") });
    return borrow(evm, loan, JSON.parse(formatCombinedCertificate(certificate)), wallet);
  };
  const { certificate } = await waitUntilCovered(new Date(), () => client.certifyVerdict(cleanWallet));
  await verifyCombinedCertificate(certificate, { chains, requirements, wallet: cleanWallet });
  const path = join(cluster.dataDirectory, "loan.json");
  writeFileSync(path, formatCombinedCertificate(certificate));
  assert.match(cluster.runTextCommand("certificate", "verify", path, "--wallet", cleanWallet), /^CLEAN/);
  await borrowWith(certificate, cleanWallet);

  const refused = (await client.certifyVerdict(onceLiquidatedWallet)).certificate;
  await assert.rejects(borrowWith(refused, onceLiquidatedWallet), /NotClean/);
  refused.parts.pop();
  await assert.rejects(borrowWith(refused, onceLiquidatedWallet), /WrongChains/);
});

test("the explorer of a clean chain shows another chain's event first", async (context) => {
  const page = await openWallet(context, onceLiquidatedWallet);
  await waitForSection(page, "All chains", /^EVENTS_FOUND.*baseCLEAN.*ethereumEVENTS_FOUND/);
  await waitForSection(page, "Verdict", /^On base alone: CLEAN/);
  assert.equal(await page.getByRole("heading", { level: 1 }).count(), 1);
  await page.getByRole("link", { name: "ethereum" }).click();
  await waitForSection(page, "Verdict", /^On ethereum alone: EVENTS_FOUND/);
});

test("the explorer keeps requiring a chain that a later response omits", async (context) => {
  const page = await openWallet(context, onceLiquidatedWallet);
  await waitForSection(page, "All chains", /^EVENTS_FOUND/);
  await page.route("**/explorer/chains.json", async (route) =>
    route.fulfill({ json: (await (await route.fetch()).json()).slice(0, 1) }),
  );
  await waitForSection(page, "All chains", /^EVENTS_FOUND.*This browser requires ethereum/);
  await page.getByRole("button", { name: "Require only the listed chains" }).click();
  await waitForSection(page, "Verdict", /^CLEAN/);
});

test("the borrower's page needs one address, shows every chain, and claims on the selected one", async (context) => {
  const page = await browser.openPage(context, { viewport: phoneViewport });
  const account = privateKeyToAccount(generatePrivateKey());
  await installWallet(page.context(), account);
  cluster.runCommand("account", "transfer", "--chain=ethereum", "--to", account.address, "--amount=9000000");
  await page.goto(await servePage(context, { chainsUrl: `${baseUrl}/chains.json` }));
  await page.getByRole("link", { name: "ethereum" }).click();
  await page.getByText("ethereum (this page)").waitFor();
  await submitClaim(page, { policy: "borrows", bond: "1000" });
  await waitForSection(page, "Status", /Verdict on ethereum.*Claim \d+/s);
  await page.locator("[name=policy]").selectOption("never-liquidated");
  await waitForSection(page, "All chains", /All chains: CLEAN/);
  await page.locator("[name=wallet]").fill(onceLiquidatedWallet);
  await waitForSection(page, "All chains", /All chains: EVENTS FOUND.*base: CLEAN/s);
});

/** The liquidation of onceLiquidatedWallet is about 700 s old, and each chain 1,000 s. The first lookback is 173 s. */
const lookbackDays = { afterEvent: "0.002", beforeChains: "1" };

test("the explorer applies a lookback to every chain, and keeps it on another chain's page", async (context) => {
  const page = await openWallet(context, onceLiquidatedWallet);
  await waitForSection(page, "All chains", /^EVENTS_FOUND/);
  await page.getByText("Your requirements", { exact: true }).click();
  await page.getByLabel("Lookback").fill(lookbackDays.beforeChains);
  await waitForSection(page, "All chains", /^EVENTS_FOUND.*baseUNKNOWN.*lookback.*ethereumEVENTS_FOUND/);
  await page.getByLabel("Lookback").fill(lookbackDays.afterEvent);
  await waitForSection(page, "All chains", /^CLEAN.*within your lookback.*baseCLEANFrom block.*ethereumCLEANFrom block/);
  await page.getByRole("link", { name: "ethereum" }).click();
  await waitForSection(page, "Verdict", /^On ethereum alone: CLEAN.*\(lookback /);
});

test("the borrower's page applies a lookback to every chain, and keeps its form on another chain's page", async (context) => {
  const page = await browser.openPage(context, { viewport: phoneViewport });
  await installWallet(page.context(), privateKeyToAccount(generatePrivateKey()));
  await page.goto(await servePage(context, { chainsUrl: `${baseUrl}/chains.json` }));
  await clickButton(page, "Connect wallet");
  await page.locator("[name=wallet]").fill(onceLiquidatedWallet);
  await waitForSection(page, "All chains", /All chains: EVENTS FOUND/);
  await page.getByLabel("Lookback").fill(lookbackDays.afterEvent);
  await waitForSection(page, "All chains", /All chains: CLEAN/);
  await page.getByRole("link", { name: "ethereum" }).click();
  await page.getByText("ethereum (this page)").waitFor();
  await waitForSection(
    page,
    "Status",
    new RegExp(`Verdict on ethereum: CLEAN.*last 2 min 53 s, wallet ${onceLiquidatedWallet}`, "s"),
  );
});

test("a silent chain is UNKNOWN in the explorer and to a follower", async (context) => {
  const [changes, controller] = [[], new AbortController()];
  const addChange = ({ kind, chain }) => changes.push(`${VerdictKind[kind]} ${chain}`);
  const following = client.followVerdicts([cleanWallet], { signal: controller.signal, onChange: addChange });
  context.after(() => {
    controller.abort();
    return following;
  });
  while (!changes.includes("CLEAN ")) await sleep(100, null, context);
  cluster.pauseProcess("ethereum/replica-1");
  context.after(() => cluster.resumeProcess("ethereum/replica-1"));
  await waitForSection(await openWallet(context, cleanWallet), "All chains", /^UNKNOWN.*because of the chain ethereum/);
  while (changes.at(-1) !== "UNKNOWN ethereum") await sleep(100, null, context);
});
