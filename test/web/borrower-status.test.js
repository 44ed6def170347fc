// The borrower's page states only what holds for the terms in its form, and accounts for every locked bond.
import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, openBorrowerPage, requestReview, submitClaim } from "./borrower-page.js";
import { startBrowser, waitForTextInView } from "./browser.js";
import { oftenLiquidatedWallet, startCluster } from "./cluster.js";

const [cluster, browser] = await Promise.all([startCluster("--replicas=3"), startBrowser()]);
const openPage = (context, options) => openBorrowerPage(context, cluster, browser, options);
const registryCalls = "**/bcr.v1.RegistryService/*";

test("the form offers no window that the policy's max_age excludes", async (context) => {
  const policy = { ...cluster.runCommand("policy", "show", "borrows"), name: "hourly", max_age_ms: "3600000" };
  const { page } = await openPage(context, { config: { policies: [policy] } });
  await clickButton(page, "Connect wallet");
  const listWindows = () => page.locator("[name=windowMs] option").allInnerTexts();
  await waitForTextInView(page, "Verdict: UNKNOWN");
  assert.deepEqual(await listWindows(), ["1 s", "1 min", "10 min", "Policy's minimum"]);
  await page.locator("[name=policy]").selectOption("borrows");
  assert.equal((await listWindows()).at(-2), "12 h");
});

test("the verdict requires the bond and the window in the form", async (context) => {
  const { page } = await openPage(context);
  await submitClaim(page, { bond: "500" });
  for (const text of ["Verdict: CLEAN", "bond ≥ 500 units"]) await waitForTextInView(page, text);
  await page.getByLabel("Bond").fill("1000");
  assert.equal(await page.getByText("Verdict: CLEAN").count(), 0);
  await page.getByText("Verdict: UNKNOWN").waitFor();
  await page.getByLabel("Bond").fill("500");
  await page.getByText("Verdict: CLEAN").waitFor();
  await page.locator("[name=windowMs]").selectOption("1 h");
  await page.getByText("Verdict: UNKNOWN").waitFor();
});

test("the page says that an open claim with a lower bond does not suffice", async (context) => {
  const { page } = await openPage(context);
  await submitClaim(page, { bond: "500", windowMs: "1 h" });
  await waitForTextInView(page, "Verdict: PENDING");
  await page.getByLabel("Bond").fill("1000");
  await page.getByText("Your open claim does not change that").waitFor();
  assert.equal(await page.getByText("Submit one below").count(), 0);
});

test("an outage just after the seal names the locked bond", async (context) => {
  const { page, listClaims } = await openPage(context);
  await page.route("**/SubmitClaim", async (route) => {
    const response = await route.fetch();
    await page.route(registryCalls, (call) => call.abort());
    await route.fulfill({ response });
  });
  await submitClaim(page, { windowMs: "1 h" });
  await waitForTextInView(page, "The service is unavailable");
  assert.doesNotMatch(await page.locator("body").innerText(), /not affected/);
  await waitForTextInView(page, `Claim ${listClaims()[0].sequence} was submitted, and locked 1,000 units`);
  await page.unroute(registryCalls);
  await waitForTextInView(page, "Verdict: PENDING");
  assert.equal(await page.getByText("was submitted").count(), 0);
});

test("a declined second signature names the bond of the first claim", async (context) => {
  const { page, wallet, listClaims } = await openPage(context);
  // One claim across these 30 events would need a higher bond, so the plan has a claim on each side.
  cluster.runCommand(
    "claim",
    "submit",
    "--wallet",
    oftenLiquidatedWallet,
    "--first-height=690",
    "--through-height=740",
    "--wait",
  );
  wallet.approveSignature = () => wallet.promptCount === 1;
  await requestReview(page, { wallet: oftenLiquidatedWallet, bond: "1" });
  await page.getByText("in 2 claims").waitFor();
  await clickButton(page, "Sign and submit");
  await waitForTextInView(page, "You declined");
  const [{ sequence, claim }] = listClaims();
  await waitForTextInView(page, `Claim ${sequence} was submitted, and locked ${claim.bond} unit`);
  await waitForTextInView(page, "The remaining claims were not submitted");
});

test("a second device shows the account's open claim about another wallet", async (context) => {
  const otherWallet = `0x${"b7".repeat(20)}`;
  const first = await openPage(context);
  await submitClaim(first.page, { wallet: otherWallet, windowMs: "1 h" });
  await waitForTextInView(first.page, "Verdict: PENDING");
  const { page } = await openPage(context, { account: first.wallet.account });
  await clickButton(page, "Connect wallet");
  for (const text of [`Claim ${first.listClaims()[0].sequence}: PENDING`, `About another wallet: ${otherWallet}`])
    await waitForTextInView(page, text);
});
