import assert from "node:assert/strict";
import { test } from "node:test";
import { startBrowser } from "./browser.js";
import { onceLiquidatedWallet, startCluster } from "./cluster.js";
import { claimWallet, makeWallet, openExplorer, searchFor, waitForSection } from "./explorer-page.js";

const [cluster, browser] = await Promise.all([startCluster("--replicas=3"), startBrowser()]);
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

test("a replica link does not weaken the requirements that were set on its target", async (context) => {
  const page = await openExplorer(context, cluster, browser);
  await followReplicaLink(page, 2);
  await setRequirement(page, "Minimum bond", "5000");
  await page.route(`${cluster.replicaUrls[0]}/**/GetVerdict`, (route) => route.abort());
  for (const minBond of [undefined, "10"]) {
    await page.goto(cluster.replicaUrls[0]);
    if (minBond) await setRequirement(page, "Minimum bond", minBond);
    await page.goto(`${cluster.replicaUrls[0]}/#/wallet/${cleanWallet}`);
    await page.getByRole("link", { name: "Replica 2:" }).click();
    await waitForSection(page, "Verdict", /^UNKNOWN.*bond ≥ 5,000/);
    assert.equal(await page.getByLabel("Minimum bond").inputValue(), "5000");
  }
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
