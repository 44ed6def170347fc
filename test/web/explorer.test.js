import assert from "node:assert/strict";
import { test } from "node:test";
import { saveScreenshot, startBrowser, waitForTextInView } from "./browser.js";
import { markedWallet, oftenLiquidatedWallet, onceLiquidatedWallet, startCluster, twiceLiquidatedWallet } from "./cluster.js";
import { claimWallet, makeWallet, openExplorer, searchFor, waitForSection } from "./explorer-page.js";

const [cluster, browser] = await Promise.all([startCluster(), startBrowser()]);
const openPage = (context, query, options) => openExplorer(context, cluster, browser, query, options);
const desktop = { viewport: { width: 1280, height: 800 } };

const [cleanWallet, partlyCoveredWallet, pendingWallet] = [1, 2, 3].map(makeWallet);
const falseClaim = claimWallet(cluster, onceLiquidatedWallet, "--empty");
const claimWithMembers = claimWallet(cluster, twiceLiquidatedWallet, "--window=1h");
const openClaim = claimWallet(cluster, partlyCoveredWallet, "--first-height=600", "--through-height=900", "--window=1h");
const otherPolicyClaim = claimWallet(cluster, partlyCoveredWallet, "--policy=borrows", "--through-height=500");
claimWallet(cluster, cleanWallet);
claimWallet(cluster, pendingWallet, "--window=1h");
const finalClaim = claimWallet(cluster, partlyCoveredWallet, "--first-height=100", "--through-height=399", "--wait");

function waitForBar(page, rowName, title) {
  return page.getByRole("group", { name: rowName }).getByTitle(title).waitFor();
}

async function listSequences(page) {
  return (await page.getByRole("link", { name: /^Claim \d+$/ }).allInnerTexts()).map((text) => Number(text.split(" ")[1]));
}

test("the overview shows health, series and replicas, and the wallets' claims newest first", async (context) => {
  const page = await openPage(context, undefined, desktop);
  await waitForSection(page, "Health", /Sources OK.*Keepers OK.*Watchers OK 3 of 3/);
  await waitForSection(page, "Replicas", /((LEADER|FOLLOWER).*){5}/);
  await waitForSection(page, "Claims", /(\d\d:\d\d:\d\d UTC.*){7}/);
  const sequences = await listSequences(page);
  assert.equal(sequences.length, 7);
  assert.deepEqual(
    sequences,
    sequences.toSorted((left, right) => right - left),
  );
  await saveScreenshot(page, "explorer overview", { fullPage: true });
  await page.getByRole("link", { name: "Refuted" }).click();
  await page.locator("[aria-current=true]", { hasText: "Refuted" }).waitFor();
  assert.deepEqual(await listSequences(page), [Number(falseClaim.sequence)]);
});

test("a current series is healthy when other claims fill the scanned page", async (context) => {
  const page = await openPage(context);
  await page.route("**/ListClaims", (route) =>
    route.request().postDataJSON().seriesId ? route.fulfill({ json: { claims: [], nextSequence: "1" } }) : route.continue(),
  );
  await page.reload();
  await waitForSection(page, "Health", /Sources OK.*Keepers OK/);
});

test("a verdict has its meaning, policy, time and next step in view", async (context) => {
  const page = await openPage(context, cleanWallet);
  const texts = [
    /^CLEAN$/,
    /no liquidation .* through block .* UTC/,
    /Next step: Check/,
    /never-liquidated@[\d-]+ on chain 1/,
    "As of",
  ];
  for (const text of [...texts, /^[\d,]+, \d+ s old$/, "Already returned"]) await waitForTextInView(page, text);
  await waitForSection(page, "What never-liquidated covers", /Ethereum mainnet.*reviewed on 20.*does not cover.*Maker/);
  await waitForBar(page, /Series never-liquidated.* Counts\? Yes/, /^Final:/);
  assert.doesNotMatch(await page.locator("main").innerText(), /at stake|burn|locked/i);
});

test("a pending verdict says what to wait for", async (context) => {
  const page = await openPage(context, pendingWallet, { colorScheme: "dark" });
  await waitForTextInView(page, /Wait until the open claims/);
  await waitForSection(page, "Claims", /not final yet.*1,000 at stake/);
});

test("the chart shows gaps, the required heights and which claims count", async (context) => {
  const page = await openPage(context, partlyCoveredWallet, desktop);
  for (const title of ["Gap: 0 to 99", "Gap: 400 to 599", "Checked claims must reach"]) await waitForBar(page, "Result", title);
  await waitForBar(page, "Claims that count", `Claim ${finalClaim.sequence}: 100 to 399`);
  await waitForBar(page, "Claims that count", `Claim ${openClaim.sequence}: 600 to 900`);
  await waitForBar(page, "Claims that do not count", `Claim ${otherPolicyClaim.sequence}: 0 to 500`);
  await page.getByText("Your requirements", { exact: true }).click();
  await page.getByLabel("Maximum age").fill("0.1");
  await page.getByLabel("First block").fill("100");
  await waitForSection(page, "Verdict", /UNKNOWN.*Missingblocks 400 to 599/);
  const chart = (await page.getByRole("figure").innerText()).replaceAll(",", "");
  const [, headHeight, targetHeight] = chart.match(/latest block (\d+).*Final claims must reach block (\d+)/s);
  assert.ok(Math.abs(headHeight - targetHeight - 360) < 60, `0.1 h is 360 blocks: ${chart}`);
  await saveScreenshot(page, "explorer gaps", { fullPage: true });
  claimWallet(cluster, partlyCoveredWallet, "--first-height=100");
  await page.getByLabel("Maximum age").fill("24");
  await waitForSection(page, "Verdict", /^CLEAN/);
});

test("the result shows the final blocks after a gap as final", async (context) => {
  const wallet = makeWallet(4);
  claimWallet(cluster, wallet, "--first-height=100", "--through-height=500", "--wait");
  const page = await openPage(context, wallet, desktop);
  for (const title of ["Gap: 0 to 99", "Final: 100 to 500"]) await waitForBar(page, "Result", title);
  assert.equal(await page.getByTitle("Claimed, not final: 0 ").count(), 0);
});

test("a wallet may start with 0X", async (context) => {
  const page = await openPage(context, cleanWallet.replace("0x", "0X"));
  await waitForSection(page, "Verdict", `CLEAN ${cleanWallet}`);
});

test("an unconfirmed verdict links to the other replicas", async (context) => {
  const page = await openPage(context);
  await page.route(`${cluster.replicaUrls[0]}/**/GetVerdict`, (route) => {
    const verdict = { wallet: cleanWallet, kind: "VERDICT_KIND_UNKNOWN", reason: "VERDICT_REASON_SOURCE_UNCONFIRMED", gaps: [] };
    return route.fulfill({ json: { verdict } });
  });
  await searchFor(page, cleanWallet);
  await page.getByRole("region", { name: "Verdict" }).getByRole("link", { name: "Replica 2:" }).click();
  await waitForSection(page, "Verdict", /^CLEAN/);
});

test("requirements last across a search, a reload and a new visit", async (context) => {
  const page = await openPage(context, pendingWallet);
  await page.getByText("Your requirements", { exact: true }).click();
  await page.getByLabel("Minimum bond").fill("5000");
  await page.getByLabel("Maximum age").fill("2");
  await waitForTextInView(page, /^UNKNOWN$/);
  await saveScreenshot(page, "explorer requirements");
  const expectedVerdict = new RegExp(`UNKNOWN ${cleanWallet}.*bond ≥ 5,000.*age ≤ 2 h`);
  await searchFor(page, cleanWallet);
  await waitForSection(page, "Verdict", expectedVerdict);
  await page.reload();
  await waitForSection(page, "Verdict", expectedVerdict);
  await page.goto(cluster.replicaUrls[0]);
  await waitForSection(page, "Health", "Source");
  await searchFor(page, cleanWallet);
  await waitForSection(page, "Verdict", expectedVerdict);
  await waitForSection(page, "Claims", "No: bond below your minimum");
});

/** Opens the verdict on cleanWallet with a minimum bond that its claim lacks. */
async function openStrictVerdict(context) {
  const page = await openPage(context, pendingWallet);
  await waitForSection(page, "Verdict", /^PENDING/);
  await searchFor(page, cleanWallet);
  await page.getByText("Your requirements", { exact: true }).click();
  await page.getByLabel("Minimum bond").fill("5000");
  await waitForSection(page, "Verdict", /^UNKNOWN.*bond ≥ 5,000/);
  return page;
}

test("the lender's requirements survive Back, and follow to another replica", async (context) => {
  const page = await openStrictVerdict(context);
  await page.goBack();
  await waitForSection(page, "Verdict", new RegExp(`${pendingWallet}.*bond ≥ 5,000`));
  await page.getByRole("link", { name: "bcr explorer" }).click();
  await page.getByRole("link", { name: /^Replica 2/ }).click();
  await waitForSection(page, "Registry, as seen by replica 2", "Chain id");
  await searchFor(page, cleanWallet);
  await waitForSection(page, "Verdict", /^UNKNOWN.*bond ≥ 5,000/);
  assert.ok(await page.getByText("instead of yours").isHidden());
});

for (const query of ["minBond=0&firstHeight=500", "own=firstHeight%3D500"]) {
  test(`the values of a link with ${query} apply visibly, and to that page only`, async (context) => {
    const page = await openStrictVerdict(context);
    await page.goto("about:blank");
    await page.goto(`${cluster.replicaUrls[0]}/#/wallet/${cleanWallet}?${query}`);
    for (const text of [/^CLEAN$/, "Minimum bond 0 (yours: 5000), First block 500 (yours: 0)"])
      await waitForTextInView(page, text);
    await saveScreenshot(page, "explorer link values");
    await searchFor(page, pendingWallet);
    await waitForSection(page, "Verdict", /^UNKNOWN.*bond ≥ 5,000.*from block 0/);
    await page.goBack();
    await page.getByRole("button", { name: "Use mine" }).click();
    assert.equal(await page.getByText(/^CLEAN$/).count(), 0);
    await waitForSection(page, "Verdict", new RegExp(`^UNKNOWN ${cleanWallet}.*bond ≥ 5,000.*from block 0`));
  });
}

test("the suggested commands run as written", async (context) => {
  const page = await openPage(context, cleanWallet);
  assert.match(cluster.runAsWritten(await page.getByText(/^bcr verdict/).innerText()), /CLEAN/);
  cluster.runCommand("certificate", "verify", `${cluster.dataDirectory}/certificate.json`, "--wallet", cleanWallet);
  claimWallet(cluster, oftenLiquidatedWallet, "--wait");
  await searchFor(page, oftenLiquidatedWallet);
  assert.match(cluster.runAsWritten(await page.getByText(/^bcr history/).innerText()), /Events +30/);
});

test("a proof link marks the wallet's event on its page, and any page can be opened", async (context) => {
  claimWallet(cluster, oftenLiquidatedWallet, "--wait");
  const page = await openPage(context);
  await page.goto(`${cluster.replicaUrls[0]}/#/wallet/${oftenLiquidatedWallet}?firstHeight=729`);
  await page.getByText("Claim that proves this event").click();
  await waitForTextInView(page, "The wallet's event: number 30");
  assert.equal(await page.getByRole("mark").innerText(), "30. Aave v2 LiquidationCall (the wallet's)");
  await saveScreenshot(page, "explorer proof", { fullPage: true });
  await page.getByLabel("Page").fill("1");
  await page.getByRole("button", { name: "Go" }).click();
  await waitForSection(page, "Listed events (30)", /Contract1\. Aave/);
});

test("repayments are not drawn as a failure", async (context) => {
  const page = await openPage(context, twiceLiquidatedWallet);
  const getColors = () =>
    Promise.all([
      page.getByText("EVENTS_FOUND").evaluate((badge) => getComputedStyle(badge).color),
      page.getByTitle("Proven event").evaluate((bar) => getComputedStyle(bar).backgroundColor),
    ]);
  const [failureColor] = await getColors();
  const json = await (await page.waitForResponse("**/GetVerdict")).json();
  await page.route("**/GetVerdict", (route) => route.fulfill({ json }));
  await page.getByRole("combobox").selectOption("repayments");
  await waitForSection(page, "Verdict", "proven repayment");
  assert.ok(!(await getColors()).includes(failureColor));
});

for (const [policy, expected] of [
  ["repayments", /1\. Compound v2 RepayBorrow ?610.*2\. Compound v2 RepayBorrow \(paid by a liquidator or another account\)/],
  ["crvusd", /1\. crvUSD Liquidate \(closed by the borrower\).*2\. crvUSD Liquidate ?640/],
]) {
  test(`a claim's page marks the event of ${policy} whose name misleads`, async (context) => {
    const page = await openPage(context, claimWallet(cluster, markedWallet, `--policy=${policy}`).sequence);
    await waitForSection(page, "Listed events (2)", expected);
  });
}

test("a changed policy removes the earlier verdict at once", async (context) => {
  const page = await openPage(context, cleanWallet);
  await waitForSection(page, "Verdict", /^CLEAN/);
  let releaseVerdict;
  const released = new Promise((resolve) => {
    releaseVerdict = resolve;
  });
  await page.route("**/GetVerdict", (route) => released.then(() => route.continue()));
  await page.getByRole("combobox").selectOption("borrows");
  assert.equal(await page.getByRole("region").count(), 0);
  releaseVerdict();
  await waitForSection(page, "Verdict", /^UNKNOWN.*borrows@[\d-]+ on chain 1/);
  await waitForSection(page, "Coverage", "Counts? No: another policy");
});

test("the proof link leads to the refutation after a later honest claim", async (context) => {
  claimWallet(cluster, onceLiquidatedWallet);
  const page = await openPage(context, onceLiquidatedWallet);
  const linkText = `Refutation of claim ${falseClaim.sequence}`;
  for (const text of ["EVENTS_FOUND", /LiquidationCall in block 300 .*UTC/, linkText]) await waitForTextInView(page, text);
  await waitForBar(page, "Result", "Proven event: 300");
  await saveScreenshot(page, "explorer events found", { fullPage: true });
  await page.getByText(linkText).click();
  await waitForSection(page, "Omitted event", /Aave v2 LiquidationCall.*block 300,/);
  await waitForSection(page, "Settlement", /Paid500Burned500/);
});

test("an open claim shows its members and remaining window", async (context) => {
  const page = await openPage(context, claimWithMembers.claim_id);
  await waitForTextInView(page, /5\d min.* left/);
  await waitForSection(page, "Listed events (2)", /Aave v2 LiquidationCall.*Compound v2 LiquidateBorrow/);
});

test("a refresh keeps the scroll position, focus and typed text", async (context) => {
  const page = await openPage(context);
  const series = page.getByRole("region", { name: "Series" });
  await page.getByRole("searchbox").fill("0x12");
  await series.getByRole("link").focus();
  const { y } = await series.boundingBox();
  assert.ok((await page.evaluate("scrollY")) > 0);
  await series.filter({ hasNotText: await series.textContent() }).waitFor();
  assert.ok(Math.abs((await series.boundingBox()).y - y) <= 1);
  assert.equal(await page.evaluate("document.activeElement.textContent"), "Series never-liquidated");
  assert.equal(await page.getByRole("searchbox").inputValue(), "0x12");
});

test("a reload restores the scroll position", async (context) => {
  const page = await openPage(context, cleanWallet);
  await waitForSection(page, "Verdict", "Next step");
  await page.evaluate("scrollTo(0, 500)");
  await page.waitForFunction(() => history.state?.scrollY === 500);
  await page.reload();
  await waitForSection(page, "Verdict", "Next step");
  assert.equal(await page.evaluate("scrollY"), 500);
});

test("a series lists its own claims in pages", async (context) => {
  const page = await openPage(context);
  await page.getByRole("link", { name: "Series never-liquidated" }).click();
  await waitForSection(page, "Claims", "all (series 1)");
  await page.getByRole("link", { name: "Older" }).click();
  await page.getByRole("link", { name: "Newest" }).waitFor();
  assert.ok((await listSequences(page))[0] <= Number(page.url().match(/from=(\d+)/)[1]));
});

test("an unknown or mistyped id gets a message about that id", async (context) => {
  const page = await openPage(context);
  for (const [query, message] of [
    ["<b>0x12</b>", "“<b>0x12</b>” is not a valid id"],
    [cleanWallet.slice(0, -1), "has 39 hex digits"],
    [falseClaim.claim_id.slice(0, -1), "has 63 hex digits"],
    [cleanWallet.replace("a", "A"), /0xAa.* checksum/],
    [`0x${"7".repeat(64)}`, "no claim 0x7777"],
    ["999999", "no claim 999999"],
    ["0", "“0” is not a valid id"],
    ["9".repeat(30), /“9{30}” is not a valid id/],
    ["50%?", "“50%?” is not a valid id"],
  ]) {
    await searchFor(page, query);
    await waitForTextInView(page, message);
  }
});

test("an invalid requirement gets a message in place of the verdict", async (context) => {
  const page = await openPage(context, cleanWallet);
  await page.getByText("Your requirements", { exact: true }).click();
  await page.getByLabel("Minimum bond").fill("1,000");
  await waitForTextInView(page, "Minimum bond must be a whole number");
  await page.getByLabel("Minimum window").fill("24");
  await waitForTextInView(page, "Maximum age must exceed");
  await page.goto(`${cluster.replicaUrls[0]}/#/wallet/${cleanWallet}?policy=missing`);
  await waitForTextInView(page, "“missing” is not a built-in policy");
  assert.equal(await page.getByRole("region").count(), 0);
});

test("a failed refresh removes the verdict", async (context) => {
  const page = await openPage(context, cleanWallet);
  await waitForSection(page, "Verdict", /^CLEAN/);
  await page.route("**/GetVerdict", (route) => route.abort());
  await page.getByRole("alert").waitFor();
  assert.equal(await page.getByRole("region").count(), 0);
});
