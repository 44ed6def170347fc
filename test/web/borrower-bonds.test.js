// A borrower locks only the bond that they reviewed, and only once.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Account, Client, createSource } from "@wuyan-lending/bcr";
import { clickButton, interceptSource, openBorrowerPage, removeMembers, requestReview, submitClaim } from "./borrower-page.js";
import { startBrowser, waitForTextInView } from "./browser.js";
import { onceLiquidatedWallet, startCluster } from "./cluster.js";

const [cluster, browser] = await Promise.all([startCluster("--replicas=3"), startBrowser()]);
const openPage = (context, options) => openBorrowerPage(context, cluster, browser, options);
const oneBondBalance = "4,000 units available, 1,000 units locked";

/** Signs a claim of 1,000 units for 1 h while no replica is reachable, and closes page. Returns a function that opens a new tab. */
async function signOfflineAndClose({ page, wallet }, fields, beforeSigning = async () => {}) {
  const url = page.url();
  const openTab = async () => {
    const tab = await page.context().newPage();
    await tab.goto(url);
    return tab;
  };
  await requestReview(page, { windowMs: "1 h", ...fields });
  await waitForTextInView(page, "Sign and submit");
  await beforeSigning(openTab);
  wallet.approveSignature = () => page.route("**/bcr.v1.RegistryService/*", (route) => route.abort()).then(() => true);
  await clickButton(page, "Sign and submit");
  await waitForTextInView(page, "safe to reload");
  await page.close();
  wallet.approveSignature = () => true;
  return openTab;
}

for (const [claimant, claimElsewhere] of Object.entries({
  "another device": async (context, account) => {
    const { page } = await openPage(context, { account });
    await submitClaim(page, { windowMs: "1 h" });
    await waitForTextInView(page, oneBondBalance);
  },
  "an unconditional seal": async (_, account) => {
    const client = new Client(cluster);
    const submitRequest = client.registry.submitClaim;
    client.registry.submitClaim = (request) => submitRequest({ ...request, firstUnseenSequence: 0n });
    const other = new Account(client, account);
    const terms = { policy: await client.getPolicy("never-liquidated"), bond: 1000n, windowMs: 3_600_000n };
    await other.submitPlan(await other.planClaims(createSource([cluster.sourceUrl]), terms));
  },
})) {
  test(`a saved claim locks no second bond after ${claimant} has claimed the history`, async (context) => {
    const device = await openPage(context);
    const openTab = await signOfflineAndClose(device);
    await claimElsewhere(context, device.wallet.account);
    const tab = await openTab();
    for (const text of ["no longer waiting", oneBondBalance]) await waitForTextInView(tab, text);
    assert.equal(device.listClaims().length, 1);
  });
}

test("two devices whose claims are in flight together lock one bond", async (context) => {
  const first = await openPage(context);
  const pages = [first.page, (await openPage(context, { account: first.wallet.account })).page];
  const arrivals = pages.map(
    (page) =>
      new Promise((resolve) =>
        page.route("**/SubmitClaim", async (route) => {
          resolve();
          await Promise.all(arrivals);
          await route.continue();
        }),
      ),
  );
  await Promise.all(pages.map((page) => submitClaim(page, { windowMs: "1 h" })));
  for (const page of pages) await waitForTextInView(page, "Verdict: PENDING");
  assert.equal(first.listClaims().length, 1);
  const noticeCounts = await Promise.all(pages.map((page) => page.getByText("no second bond was locked").count()));
  assert.deepEqual(noticeCounts.sort(), [0, 1]);
});

test("a saved claim is not sent after an event that it omits has been proven", async (context) => {
  const device = await openPage(context);
  await interceptSource(device.page, removeMembers);
  const openTab = await signOfflineAndClose(device, { wallet: onceLiquidatedWallet });
  cluster.runCommand("claim", "submit", "--wallet", onceLiquidatedWallet, "--window=1h");
  await waitForTextInView(await openTab(), /^Refused: the source omitted the event at height 300.*already holds/);
  assert.equal(device.listClaims().length, 0);
});

test("a saved claim is sent and named although the form has another wallet", async (context) => {
  const device = await openPage(context);
  const openTab = await signOfflineAndClose(device, {}, async (openSecondTab) => {
    const secondTab = await openSecondTab();
    await secondTab.locator("[name=wallet]").fill(`0x${"a1".repeat(20)}`);
    await clickButton(secondTab, "Review");
    await waitForTextInView(secondTab, "Sign and submit");
  });
  await waitForTextInView(await openTab(), new RegExp(`${device.wallet.account.address}.*1,000 units.*1 h.*was submitted`, "i"));
  assert.deepEqual([device.wallet.promptCount, device.listClaims().length], [1, 1]);
});

test("submitting other terms shows a saved claim and does not send it", async (context) => {
  const device = await openPage(context);
  let secondTab;
  await signOfflineAndClose(device, {}, async (openSecondTab) => {
    secondTab = await openSecondTab();
    await secondTab.getByLabel("Bond").fill("50");
  });
  await clickButton(secondTab, "Review");
  await clickButton(secondTab, "Sign and submit");
  await waitForTextInView(secondTab, /signed earlier.*1,000 units.*1 h.*is not confirmed/);
  assert.deepEqual([device.wallet.promptCount, device.listClaims().length], [1, 0]);
});

test("the review names another account's open claim on the wallet", async (context) => {
  const owner = await openPage(context);
  await submitClaim(owner.page, { windowMs: "1 h" });
  await waitForTextInView(owner.page, oneBondBalance);
  const { page } = await openPage(context);
  await requestReview(page, { wallet: owner.wallet.account.address, windowMs: "1 h" });
  await waitForTextInView(
    page,
    new RegExp(`Another account's open claim ${owner.listClaims()[0].sequence} .* locks 1,000 units`),
  );
});

test("a review closes when another tab claims its history", async (context) => {
  const { page } = await openPage(context);
  await requestReview(page, { windowMs: "1 h" });
  await waitForTextInView(page, "Sign and submit");
  const secondTab = await page.context().newPage();
  await secondTab.goto(page.url());
  for (const name of ["Review", "Sign and submit"]) await clickButton(secondTab, name);
  for (const text of ["claimed in the meantime", oneBondBalance]) await waitForTextInView(page, text);
  assert.equal(await page.getByText("Signing locks another bond").count(), 0);
});

for (const method of ["ListClaims", "GetBalance"]) {
  test(`the verdict, the claims and the balance agree if a claim is sealed just before ${method}`, async (context) => {
    const claimant = await openPage(context);
    const { page } = await openPage(context, { account: claimant.wallet.account });
    await requestReview(claimant.page, { windowMs: "1 h" });
    await waitForTextInView(claimant.page, "Sign and submit");
    let seal;
    await page.route(`**/${method}`, async (route) => {
      seal ??= clickButton(claimant.page, "Sign and submit").then(() => waitForTextInView(claimant.page, oneBondBalance));
      await seal;
      await route.continue();
    });
    await page.evaluate(`new MutationObserver(() => {
      if (/1,000 units (is )?locked/.test(document.body.innerText)) window.firstTextWithBond ??= document.body.innerText;
    }).observe(document.body, { subtree: true, childList: true, characterData: true })`);
    await clickButton(page, "Connect wallet");
    await waitForTextInView(page, oneBondBalance);
    assert.match(await page.evaluate("firstTextWithBond"), new RegExp(`Verdict: PENDING.*is locked.*${oneBondBalance}`, "s"));
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });
}
