import assert from "node:assert/strict";
import { test } from "node:test";
import { startBrowser } from "./browser.js";
import { onceLiquidatedWallet, startCluster, twiceLiquidatedWallet } from "./cluster.js";

const [cluster, { openPage }] = await Promise.all([startCluster(), startBrowser()]);
const { runCommand } = cluster;
const [registryUrl] = cluster.replicaUrls;

const partlyCoveredWallet = `0x${"1".repeat(40)}`;

function submitClaim(wallet, ...args) {
  return runCommand("claim", "submit", "--bond=1000", "--wallet", wallet, ...args).claims[0];
}

const falseClaim = submitClaim(onceLiquidatedWallet, "--empty");
const claimWithMembers = submitClaim(twiceLiquidatedWallet, "--window=1h");
const openClaim = submitClaim(partlyCoveredWallet, "--first-height=600", "--through-height=900", "--window=1h");
const finalClaim = submitClaim(partlyCoveredWallet, "--first-height=100", "--through-height=399", "--wait");

async function searchExplorer(context, query, options) {
  const page = await openPage(context, options);
  await page.goto(registryUrl);
  await page.getByRole("searchbox").fill(query);
  await page.getByRole("region", { name: "Replicas" }).waitFor();
  await page.getByRole("button", { name: "Search" }).click();
  return page;
}

function readSection(page, name) {
  return page.getByRole("region", { name }).innerText();
}

test("the overview shows replicas, watchers, claims and a running clock", async (context) => {
  const page = await openPage(context);
  await page.goto(registryUrl);
  assert.equal((await readSection(page, "Replicas")).match(/LEADER|FOLLOWER/g).length, 5);
  assert.match(await readSection(page, "Designated watchers"), /2 of these 3/);
  assert.ok((await readSection(page, "Claims")).match(/never-liquidated/g).length > 4, "the series adds to the 4 claims");
  const clock = page.locator(".figures dd").first();
  await clock.filter({ hasNotText: await clock.innerText() }).waitFor();
});

test("a wallet shows its covered ranges and gaps", async (context) => {
  const page = await searchExplorer(context, partlyCoveredWallet);
  assert.match(await readSection(page, "Verdict"), /UNKNOWN/);
  const claimTitles = [`Claim ${finalClaim.sequence}: 100 to 399`, `Claim ${openClaim.sequence}: 600 to 900`];
  for (const title of ["Gap: 0 to 99", "Gap: 400 to 599", ...claimTitles]) {
    await page.getByTitle(title).waitFor();
  }
  await page.getByLabel("First height").fill("100");
  await page.getByRole("button", { name: "Apply" }).click();
  await page.getByTitle("Gap: 0 to 99").waitFor({ state: "detached" });
  assert.match(await readSection(page, "Verdict"), /UNKNOWN.*400 to 599/s);
  submitClaim(partlyCoveredWallet, "--first-height=100");
  await page.getByText("CLEAN", { exact: true }).waitFor();
});

test("a liquidated wallet shows its event on a narrow screen", async (context) => {
  const page = await searchExplorer(context, twiceLiquidatedWallet, {
    viewport: { width: 390, height: 800 },
    colorScheme: "dark",
  });
  assert.match(await readSection(page, "Verdict"), /EVENTS_FOUND.*Liquidat/s);
  await page.getByTitle("Event at height").waitFor();
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 390);
});

test("an open claim shows its members and remaining window", async (context) => {
  const page = await searchExplorer(context, claimWithMembers.sequence);
  assert.match(await readSection(page, "Challenge window"), /5\d min.* left/);
  assert.match(await readSection(page, "Members (2)"), /Aave v2 LiquidationCall.*Compound v2 LiquidateBorrow/s);
});

test("a refuted claim shows its omitted event and settlement", async (context) => {
  const page = await searchExplorer(context, falseClaim.claim_id);
  assert.match(await readSection(page, "Omitted event"), /Aave v2 LiquidationCall.*height 300,/s);
  assert.match(await readSection(page, "Settlement"), /Paid\s+500\s+Burned\s+500/);
});

test("invalid input shows the error as text", async (context) => {
  const page = await searchExplorer(context, "<b>0x12</b>");
  assert.match(await page.getByRole("alert").innerText(), /expected 0x and 40 hex digits/);
});

test("a failed refresh removes the verdict", async (context) => {
  const page = await searchExplorer(context, partlyCoveredWallet);
  await readSection(page, "Verdict");
  await page.route("**/GetVerdict", (route) => route.abort());
  await page.getByRole("alert").waitFor();
  assert.equal(await page.getByRole("region").count(), 0);
});
