import assert from "node:assert/strict";
import { test } from "node:test";
import { saveScreenshot, startBrowser, waitForTextInView } from "./browser.js";
import { onceLiquidatedWallet, startCluster } from "./cluster.js";
import { claimWallet, makeWallet, openExplorer, searchFor, waitForSection } from "./explorer-page.js";

const [cluster, browser] = await Promise.all([startCluster("--replicas=3"), startBrowser()]);
const unsetNotice = "You have set no requirements on this replica";
const cleanWallet = makeWallet(1);
claimWallet(cluster, onceLiquidatedWallet);
claimWallet(cluster, cleanWallet, "--wait");

async function setRequirement(page, label, value) {
  await page.getByRole("region").first().waitFor();
  if (await page.getByLabel(label).isHidden()) await page.getByText("Your requirements", { exact: true }).click();
  await page.getByLabel(label).fill(value);
}

async function followReplicaLink(page, replicaId) {
  await page.getByRole("link", { name: `Replica ${replicaId}:` }).click();
  await waitForSection(page, `Registry, as seen by replica ${replicaId}`, "Chain id");
}

test("a pasted replica link is not saved, also after a reload", async (context) => {
  const sender = await openExplorer(context, cluster, browser);
  await setRequirement(sender, "First block", "500");
  const link = await sender.getByRole("link", { name: "Replica 2:" }).getAttribute("href");

  const page = await openExplorer(context, cluster, browser);
  await setRequirement(page, "Minimum bond", "500");
  await followReplicaLink(page, 2);
  await page.evaluate((url) => location.assign(url), link);
  await page.reload();
  await waitForSection(page, "Health", "Sources");
  await searchFor(page, onceLiquidatedWallet);
  await waitForSection(page, "Verdict", /^EVENTS_FOUND.*bond ≥ 500,.*from block 0/);
});

test("a replica link replaces only the requirements that are older on its target", async (context) => {
  const page = await openExplorer(context, cluster, browser);
  await setRequirement(page, "Minimum bond", "7");
  await followReplicaLink(page, 2);
  await setRequirement(page, "Minimum bond", "5000");
  await setRequirement(page, "First block", "1");
  await page.route(`${cluster.replicaUrls[0]}/**/GetVerdict`, (route) => route.abort());
  for (const [minBond, expected] of [
    [undefined, /^UNKNOWN.*bond ≥ 5,000.*from block 1/],
    ["10", /^CLEAN.*bond ≥ 10,.*from block 1/],
  ]) {
    await page.goto(cluster.replicaUrls[0]);
    if (minBond) await setRequirement(page, "Minimum bond", minBond);
    await page.goto(`${cluster.replicaUrls[0]}/#/wallet/${cleanWallet}`);
    await page.getByRole("link", { name: "Replica 2:" }).click();
    await waitForSection(page, "Verdict", expected);
    assert.equal(await page.getByLabel("Minimum bond").inputValue(), minBond ?? "5000");
  }
});

test("the latest policy follows a replica link, although it lacks terms of the earlier one", async (context) => {
  const page = await openExplorer(context, cluster, browser);
  await page.getByLabel("Policy").selectOption("spark");
  await followReplicaLink(page, 2);
  await followReplicaLink(page, 1);
  await page.getByLabel("Policy").selectOption("aave-v2");
  await followReplicaLink(page, 2);
  await searchFor(page, onceLiquidatedWallet);
  await waitForSection(page, "Verdict", /^EVENTS_FOUND.*Policyaave-v2/);
});

test("a colleague's link to an unvisited replica says that no requirements are set there", async (context) => {
  const page = await openExplorer(context, cluster, browser);
  await setRequirement(page, "Minimum bond", "5000");
  assert.ok(await page.getByText(unsetNotice).isHidden());
  await page.goto("about:blank");
  await page.goto(`${cluster.replicaUrls[1]}/#/wallet/${cleanWallet}?policy=never-liquidated&minBond=0&maxAgeHours=24`);
  for (const text of [/^CLEAN$/, unsetNotice]) await waitForTextInView(page, text);
  await saveScreenshot(page, "explorer without requirements");
  await page.goto(`${cluster.replicaUrls[2]}/#/wallet/${cleanWallet}?minBond=10`);
  for (const text of [unsetNotice, "Minimum bond 10 (default: 0)"]) await waitForTextInView(page, text);
});

test("requirements that were stored without a time still apply, and follow a replica link", async (context) => {
  const page = await openExplorer(context, cluster, browser);
  await page.evaluate(() => localStorage.setItem("bcr-requirements", "minBond=5000"));
  await page.reload();
  await followReplicaLink(page, 2);
  await searchFor(page, cleanWallet);
  await waitForSection(page, "Verdict", /^UNKNOWN.*bond ≥ 5,000/);
});

test("a requirement that is reset to its stricter default follows a replica link", async (context) => {
  const page = await openExplorer(context, cluster, browser);
  for (const [firstHeight, policy] of [
    ["500", "aave-v3"],
    ["0", "never-liquidated"],
  ]) {
    await page.goto(cluster.replicaUrls[0]);
    await setRequirement(page, "First block", firstHeight);
    await page.getByLabel("Policy").selectOption(policy);
    await followReplicaLink(page, 2);
  }
  await searchFor(page, onceLiquidatedWallet);
  await waitForSection(page, "Verdict", /^EVENTS_FOUND.*never-liquidated.*from block 0/);
});

test("a requirement that is set in one tab holds in every tab", async (context) => {
  const first = await openExplorer(context, cluster, browser, cleanWallet);
  await waitForSection(first, "Verdict", /^CLEAN/);
  const second = await first.context().newPage();
  await second.goto(first.url());
  await setRequirement(second, "Minimum bond", "5000");
  await waitForSection(first, "Verdict", /^UNKNOWN.*bond ≥ 5,000/);
  await setRequirement(first, "Maximum age", "2");
  for (const page of [first, second]) await waitForSection(page, "Verdict", /^UNKNOWN.*bond ≥ 5,000.*age ≤ 2 h/);
});

test("the page's own links cause no notice after a replica link", async (context) => {
  const page = await openExplorer(context, cluster, browser);
  await followReplicaLink(page, 2);
  await setRequirement(page, "Minimum bond", "5000");
  await page.getByRole("link", { name: "Refuted" }).click();
  await page.locator("[aria-current=true]", { hasText: "Refuted" }).waitFor();
  assert.ok(await page.getByText("instead of yours").isHidden());
});
