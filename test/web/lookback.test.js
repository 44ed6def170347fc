import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, hashPolicy, parseGenesis, VerdictKind, verifyCertificate } from "@wuyan-lending/bcr";
import { clickButton, openBorrowerPage, requestReview } from "./borrower-page.js";
import { startBrowser, waitForTextInView } from "./browser.js";
import { startCluster } from "./cluster.js";
import { claimWallet, openExplorer, waitForSection } from "./explorer-page.js";

const [cluster, browser] = await Promise.all([startCluster("--replicas=1"), startBrowser()]);
/** Its liquidation at height 660 has amounts, and is over 340 s old. */
const wallet = "0xce570000000000000000000000000000ce570004";
const amounts = "repaid 1250.5 USDC, seized 0.5 WETH";
/** 0.002 days are 173 s. */
const lookbackDays = "0.002";

test("the borrower's page discloses only the lookback, and the explorer and the client agree", async (context) => {
  const { page } = await openBorrowerPage(context, cluster, browser);
  await requestReview(page, { wallet });
  await waitForTextInView(page, `LiquidationCall in block 660: ${amounts}`);
  await clickButton(page, "Back");
  await page.getByLabel("Lookback").fill(lookbackDays);
  await clickButton(page, "Review");
  await waitForTextInView(page, "to disclose: none");
  await clickButton(page, "Sign and submit");
  await waitForTextInView(page, /no event of this policy from block [\d,]+ through/);

  claimWallet(cluster, wallet);
  const explorer = await openExplorer(context, cluster, browser, wallet);
  await waitForSection(explorer, "Verdict", new RegExp(`^EVENTS_FOUND.*${amounts}.*https://etherscan.io/block/660`));
  await explorer.getByText("Your requirements", { exact: true }).click();
  await explorer.getByLabel("Lookback").fill(lookbackDays);
  await waitForSection(explorer, "Verdict", /^CLEAN.*\(lookback /);
  await waitForSection(explorer, "Commands", "--lookback 172.8s");

  const client = new Client({ replicaUrls: cluster.replicaUrls });
  const policy = { ...(await client.getPolicy("never-liquidated")), lookbackMs: 172_800n };
  const { verdict, certificate } = await client.certificates.certifyVerdict({ wallet, policy });
  assert.equal(verdict.kind, VerdictKind.CLEAN);
  assert.equal(verdict.sweptHeight - verdict.lookbackHeight, 174n);
  const required = { ...parseGenesis(JSON.stringify(cluster.genesis)), wallet };
  await verifyCertificate(certificate, { ...required, policyHash: hashPolicy(policy) });
  const wholeHistory = hashPolicy({ ...policy, lookbackMs: 0n });
  await assert.rejects(verifyCertificate(certificate, { ...required, policyHash: wholeHistory }), { code: "WrongPolicy" });
});
