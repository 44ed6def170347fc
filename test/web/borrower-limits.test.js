// After a rise of the registry's minimums, existing coverage needs what the borrower has asked for, and no more.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Account, Client, createSource, getBuiltinPolicy } from "@wuyan-lending/bcr";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { clickButton, openBorrowerPage, requestReview } from "./borrower-page.js";
import { startBrowser, waitForTextInView } from "./browser.js";
import { startCluster } from "./cluster.js";

const [cluster, browser] = await Promise.all([startCluster("--replicas=3"), startBrowser()]);
const source = createSource([cluster.sourceUrl]);
const policy = getBuiltinPolicy("never-liquidated", 1n);
const tokenFlag = `--token-file=${cluster.dataDirectory}/operator.token`;
const client = new Client(cluster);
const { limits } = await client.registry.getRegistry({});

function setMinWindow(windowMs) {
  cluster.runCommand("cluster", "set-limits", `--min-window=${windowMs}ms`, tokenFlag);
}

/** Has another account finalize claims on wallet with the original minimum window, and then raises that minimum to 1 h. */
async function claimWithShortWindow(wallet) {
  setMinWindow(limits.minWindowMs);
  const { checkpoint } = await client.registry.getRegistry({});
  cluster.runCommand("claim", "submit", "--wallet", wallet, "--bond=1000", `--through-height=${checkpoint.height}`, "--wait");
  setMinWindow(3_600_000);
}

function createFundedAccount() {
  const signer = privateKeyToAccount(generatePrivateKey());
  cluster.runCommand("account", "transfer", "--to", signer.address, "--amount=5000");
  return new Account(client, signer);
}

test("the page requires the window that its form displays", async (context) => {
  const { page, wallet } = await openBorrowerPage(context, cluster, browser);
  await claimWithShortWindow(wallet.account.address);
  await requestReview(page);
  await waitForTextInView(page, "Sign and submit");
  await clickButton(page, "Back");
  const select = page.locator("[name=windowMs]");
  assert.equal(await select.inputValue(), "3600000");

  await select.selectOption("Policy's minimum");
  await clickButton(page, "Review");
  await waitForTextInView(page, "No new claim is needed");
  assert.equal(await select.inputValue(), "policy");
});

test("the page offers the new minimum window after it has refused the old one", async (context) => {
  setMinWindow(limits.minWindowMs);
  const { page } = await openBorrowerPage(context, cluster, browser);
  await requestReview(page);
  await clickButton(page, "Back");
  setMinWindow(3_600_000);
  await clickButton(page, "Review");
  await page.getByText("expected 3600000 to").waitFor();
  assert.equal(await page.locator("[name=windowMs]").inputValue(), "3600000");
  await clickButton(page, "Review");
  await waitForTextInView(page, "Sign and submit");
});

test("a planned claim is dropped after a claim with a shorter window, unless the borrower chose the window", async () => {
  const account = createFundedAccount();
  setMinWindow(3_600_000);
  const defaultPlan = await account.planClaims(source, { policy });
  const explicitPlan = await account.planClaims(source, { policy, windowMs: 3_600_000n });
  assert.equal(defaultPlan.claims.length, 1);
  await claimWithShortWindow(account.signer.address);
  assert.deepEqual((await account.refreshPlan(defaultPlan)).claims, []);
  assert.deepEqual(await account.submitPlan(defaultPlan), []);
  assert.equal((await account.submitPlan(explicitPlan)).length, 1);
});

test("a stored claim is dropped after a claim with a shorter window", async () => {
  const account = createFundedAccount();
  const wallet = account.signer.address;
  setMinWindow(3_600_000);
  const plan = await account.planClaims(source, { policy });
  const interrupt = () => {
    throw new Error("interrupted after signing");
  };
  await assert.rejects(account.submitPlan(plan, { onStored: interrupt }), /interrupted after signing/);
  assert.ok(await account.getStoredClaim(wallet));
  await claimWithShortWindow(wallet);
  assert.equal(await account.resendStoredClaim(wallet), undefined);
  assert.deepEqual(cluster.runCommand("claim", "list", "--account", wallet).claims, []);
});
