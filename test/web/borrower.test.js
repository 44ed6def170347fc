import assert from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { ErrorDetailSchema, getBuiltinPolicy, Reason } from "@wuyan-lending/bcr";
import { clickButton, interceptSource, openBorrowerPage, removeMembers, requestReview, submitClaim } from "./borrower-page.js";
import { saveScreenshot, startBrowser, waitForTextInView } from "./browser.js";
import { markedWallet, oftenLiquidatedWallet, onceLiquidatedWallet, startCluster, twiceLiquidatedWallet } from "./cluster.js";

const [cluster, browser] = await Promise.all([startCluster("--replicas=3"), startBrowser()]);
const openPage = (context, options) => openBorrowerPage(context, cluster, browser, options);

function buildPolicyWithoutSeries() {
  const clauses = ["aave-v2", "borrows"].flatMap((name) => cluster.runCommand("policy", "show", name).filter.clauses);
  return { name: "custom", filter: { clauses } };
}

test("an empty claim is reviewed before the wallet opens, reaches CLEAN and returns the bond", async (context) => {
  const { page, wallet } = await openPage(context);
  await waitForTextInView(page, "Connect wallet");
  await saveScreenshot(page, "borrower introduction");
  // This test waits for the verdict before its next click, so it can use the mouse.
  const clickWithMouse = (name) => page.getByRole("button", { name }).click();
  await clickWithMouse("Connect wallet");
  await waitForTextInView(page, "Verdict: UNKNOWN");
  await saveScreenshot(page, "borrower form");
  await clickWithMouse("Review");
  await waitForTextInView(page, "Sign and submit");
  const review = await page.getByRole("region", { name: "Review" }).innerText();
  assert.match(review, /Your balance\s+5,000 units\s+Bond\s+1,000 units\s+Window\s+1 s;.*Possible loss\s+1,000.*disclose: none/s);
  assert.equal(wallet.promptCount, 0);
  await clickWithMouse("Sign and submit");
  for (const text of [
    "Verdict: CLEAN",
    /through block [\d,]+, which is \d+ s old/,
    "Your bond of 1,000 units came back.",
    "5,000 units available, 0 units locked",
  ])
    await waitForTextInView(page, text);
});

test("the review lists the events to disclose, and their claim becomes final", async (context) => {
  const { page } = await openPage(context);
  await requestReview(page, { wallet: twiceLiquidatedWallet });
  await waitForTextInView(page, "Aave v2 LiquidationCall in block 100");
  await waitForTextInView(page, "Compound v2 LiquidateBorrow in block 200");
  await saveScreenshot(page, "borrower review");
  await clickButton(page, "Sign and submit");
  await waitForTextInView(page, "Verdict: EVENTS FOUND");
  await waitForTextInView(page, "came back");
});

for (const [policy, expected] of [
  ["repayments", /RepayBorrow in block 610\n.*RepayBorrow in block 620 \(paid by a liquidator or another account\)$/],
  ["crvusd", /Liquidate in block 630 \(closed by the borrower\)\n.*Liquidate in block 640$/],
]) {
  test(`the review marks the event of ${policy} whose name misleads`, async (context) => {
    const { page } = await openPage(context);
    await requestReview(page, { wallet: markedWallet, policy });
    assert.match(await page.locator("article ol").innerText(), expected);
  });
}

test("a long event list under a policy without a series keeps the warning and the Sign button in view", async (context) => {
  const { page, wallet } = await openPage(context, { config: { policies: [buildPolicyWithoutSeries()] } });
  wallet.approveSignature = () => false;
  await requestReview(page, { wallet: oftenLiquidatedWallet, bond: "1" });
  for (const text of ["CLEAN will not stay current", "Events to disclose: 30", "Sign and submit"])
    await waitForTextInView(page, text);
  await saveScreenshot(page, "borrower long review");
  await clickButton(page, "Sign and submit");
  for (const text of ["You declined", "Sign and submit"]) await waitForTextInView(page, text);
});

test("every disclosed event has a date, and a cue says that there are more", async (context) => {
  const { page } = await openPage(context, { config: { unit: "<b>cents" } });
  await requestReview(page, { wallet: oftenLiquidatedWallet });
  for (const text of ["You disclose 30 events. Scroll", "5,000 <b>cents"]) await waitForTextInView(page, text);
  assert.equal(
    await page
      .getByRole("listitem")
      .filter({ hasText: /^\w{3} \d+, 20\d\d: Aave/ })
      .count(),
    30,
  );
  assert.ok(await page.getByRole("list").evaluate((list) => list.scrollHeight <= list.clientHeight + 1));
  await page.getByRole("main").evaluate((main) => main.scrollTo(0, main.scrollHeight));
  await waitForTextInView(page, "in block 729");
});

test("on a second device the review names the open claim and the proven event", async (context) => {
  const { page, listClaims } = await openPage(context);
  await submitClaim(page, { wallet: oftenLiquidatedWallet, policy: "aave-v2", windowMs: "1 h" });
  await waitForTextInView(page, "Verdict: EVENTS FOUND");
  cluster.runCommand("claim", "submit", "--wallet", oftenLiquidatedWallet, "--bond=1000", "--through-height=800", "--wait");
  await page.evaluate("localStorage.clear()");
  await page.reload();
  await page.locator("[name=wallet]").fill(oftenLiquidatedWallet);
  await clickButton(page, "Review");
  await waitForTextInView(page, new RegExp(`open claim ${listClaims()[0].sequence} .* locks 1,000 units`));
  await waitForTextInView(page, "Lenders already see EVENTS FOUND");
  await page.getByText("Further events to disclose: none").waitFor();
});

test("a reload just after signing, while no replica answers, keeps the signed claim", async (context) => {
  const { page, wallet, listClaims } = await openPage(context);
  wallet.approveSignature = () => page.route("**/bcr.v1.RegistryService/*", () => {}).then(() => true);
  await submitClaim(page);
  await waitForTextInView(page, "safe to reload");
  const url = page.url();
  await page.goto("about:blank");
  await page.route("**/bcr.v1.RegistryService/*", (route) => route.abort());
  await page.goto(url);
  await waitForTextInView(page, "not confirmed yet. This page keeps trying");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForTextInView(page, "Verdict: CLEAN");
  assert.deepEqual([wallet.promptCount, listClaims().length], [1, 1]);
});

test("an outage after signing says that the claim is not confirmed, and ends without a second prompt", async (context) => {
  const { page, wallet } = await openPage(context);
  wallet.approveSignature = () => page.route("**/bcr.v1.RegistryService/*", (route) => route.abort()).then(() => true);
  await submitClaim(page);
  await waitForTextInView(page, "not confirmed yet. This page keeps trying");
  await saveScreenshot(page, "borrower outage after signing");
  await page.unrouteAll();
  await waitForTextInView(page, "Verdict: CLEAN");
  assert.equal(wallet.promptCount, 1);
});

test("an expired prompt says that nothing was submitted, and a second signature works", async (context) => {
  const { page, listClaims } = await openPage(context);
  const detail = toBinary(ErrorDetailSchema, create(ErrorDetailSchema, { reason: Reason.EXPIRED, conclusive: true }));
  const details = [{ type: ErrorDetailSchema.typeName, value: Buffer.from(detail).toString("base64") }];
  const refusal = { status: 400, json: { code: "failed_precondition", message: "expired", details } };
  await page.route("**/SubmitClaim", (route) => route.fulfill(refusal), { times: 1 });
  await submitClaim(page);
  await waitForTextInView(page, /expired.*was not submitted, and locked no bond.*sign it again/);
  await clickButton(page, "Sign and submit");
  await waitForTextInView(page, "Verdict: CLEAN");
  assert.equal(listClaims().length, 1);
});

test("a lender's policy sets the filter and the minimum bond and window", async (context) => {
  const policy = {
    ...cluster.runCommand("policy", "show", "aave-v3"),
    name: "<b>strict</b>",
    min_bond: "3000",
    min_window_ms: "90000",
  };
  const { page, listClaims } = await openPage(context, { config: { policies: [policy] } });
  await requestReview(page);
  await waitForTextInView(page, /3,000 units\s+\(raised to the minimum/);
  await waitForTextInView(page, "<b>strict</b>");
  assert.equal(await page.getByText("will not stay current").count(), 0, "the series has all terms of aave-v3");
  await clickButton(page, "Sign and submit");
  await waitForTextInView(page, "Verdict: PENDING");
  const [{ claim }] = listClaims();
  assert.deepEqual([claim.bond, claim.window_ms, claim.scope.filter], ["3000", "90000", policy.filter]);
});

// No series covers "borrows", so each new block opens a gap.
for (const policy of ["never-liquidated", "borrows"]) {
  test(`after a reload the page follows the open ${policy} claim and offers no second bond`, async (context) => {
    const { page, listClaims } = await openPage(context);
    await submitClaim(page, { policy, windowMs: "1 h" });
    await waitForTextInView(page, /59 min \d+ s left/);
    await page.reload();
    await waitForTextInView(page, /59 min ([0-4]?\d|5[0-7]) s left/);
    await saveScreenshot(page, `borrower pending ${policy}`);
    await clickButton(page, "Review");
    await waitForTextInView(page, "No new claim");
    await page.getByLabel("Bond").fill("2000"); // The open claim does not meet that bond.
    await clickButton(page, "Review");
    await waitForTextInView(page, "Sign and submit");
    assert.equal(listClaims().length, 1);
  });
}

for (const [lostMessage, forwardRequest] of Object.entries({ request: () => {}, response: (route) => route.fetch() })) {
  test(`after a lost ${lostMessage} and a reload the page resends the same signed claim`, async (context) => {
    const { page, wallet, listClaims } = await openPage(context);
    const firstAttempt = new Promise((resolve) => page.route("**/SubmitClaim", resolve));
    await submitClaim(page);
    const route = await firstAttempt;
    await forwardRequest(route);
    const url = page.url();
    await page.goto("about:blank");
    const resend = new Promise((resolve) => page.route("**/SubmitClaim", (next) => next.continue().then(() => resolve(next))));
    await page.goto(url);
    await waitForTextInView(page, "Verdict: CLEAN");
    assert.deepEqual((await resend).request().postDataBuffer(), route.request().postDataBuffer());
    assert.deepEqual([wallet.promptCount, listClaims().length], [1, 1]);
  });
}

test("a lost response is retried without a second claim", async (context) => {
  const { page, listClaims } = await openPage(context);
  await page.route("**/SubmitClaim", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await submitClaim(page);
  await waitForTextInView(page, "Verdict: CLEAN");
  assert.equal(listClaims().length, 1);
});

test("two tabs that submit at once lock one bond", async (context) => {
  const { page, wallet, listClaims } = await openPage(context);
  await requestReview(page, { windowMs: "1 h" });
  await waitForTextInView(page, "Sign and submit");
  const secondTab = await page.context().newPage();
  await secondTab.goto(page.url());
  await clickButton(secondTab, "Review");
  wallet.approveSignature = async () => {
    await clickButton(secondTab, "Sign and submit");
    await waitForTextInView(secondTab, "Waiting for another tab");
    return true;
  };
  await clickButton(page, "Sign and submit");
  await waitForTextInView(secondTab, "no second bond was locked");
  for (const tab of [page, secondTab]) await waitForTextInView(tab, "4,000 units available, 1,000 units locked");
  assert.deepEqual([wallet.promptCount, listClaims().length], [1, 1]);
});

test("a source that substitutes the filter gets no signature", async (context) => {
  const { page, wallet } = await openPage(context);
  await interceptSource(page, ({ claim }) => Object.assign(claim.scope, { filter: getBuiltinPolicy("borrows", 1n).filter }));
  await requestReview(page);
  await waitForTextInView(page, "a filter other than the policy's");
  assert.equal(wallet.promptCount, 0);
});

test("a refuted claim shows the lost bond, and the same omission is then refused", async (context) => {
  const { page, wallet } = await openPage(context);
  await interceptSource(page, removeMembers);
  await submitClaim(page, { wallet: onceLiquidatedWallet, windowMs: "1 h" });
  await waitForTextInView(page, "Your bond of 1,000 units was lost: the claim omitted Aave v2 LiquidationCall in block 300.");
  await clickButton(page, "Review");
  await waitForTextInView(page, /omitted the event at height 300.*already holds/);
  assert.equal(wallet.promptCount, 1);
});

test("a bond above the balance cannot be signed until the account is funded", async (context) => {
  const { page, wallet } = await openPage(context);
  await requestReview(page, { bond: "5001" });
  await waitForTextInView(page, `send 1 unit to ${wallet.account.address}`);
  await saveScreenshot(page, "borrower low balance");
  assert.ok(await page.getByRole("button", { name: "Sign and submit" }).isDisabled());
  cluster.runCommand("account", "transfer", "--to", wallet.account.address, "--amount=1");
  await clickButton(page, "Sign and submit");
  await waitForTextInView(page, "Your bond of 5,001");
});

test("a declined signature submits nothing", async (context) => {
  const { page, wallet, listClaims } = await openPage(context);
  wallet.approveSignature = () => false;
  await submitClaim(page);
  await waitForTextInView(page, "You declined");
  assert.equal(listClaims().length, 0);
});

for (const [name, value] of Object.entries({ wallet: "0x12", bond: "1e3" })) {
  test(`an invalid ${name} shows its error in view`, async (context) => {
    const { page } = await openPage(context);
    await requestReview(page, { [name]: value });
    await waitForTextInView(page, `The ${name} must be`);
  });
}
