import assert from "node:assert/strict";
import { test } from "node:test";
import { saveScreenshot, startBrowser, waitForTextInView } from "./browser.js";
import { onceLiquidatedWallet, startCluster } from "./cluster.js";
import { claimWallet, makeWallet, openExplorer, waitForSection } from "./explorer-page.js";

const [cluster, browser] = await Promise.all([startCluster("--replicas=3"), startBrowser()]);
const cleanWallet = makeWallet(1);
const watcherNames = ["watcher-1", "watcher-2", "watcher-3"];
claimWallet(cluster, cleanWallet);

async function openCleanVerdict(context) {
  const page = await openExplorer(context, cluster, browser, cleanWallet);
  await waitForSection(page, "Verdict", /^CLEAN.*UTC\)\.Next step/);
  return page;
}

/** Kills the named processes, and starts them again after the test. */
async function killProcesses(context, ...names) {
  for (const name of names) {
    await cluster.killProcess(name);
    context.after(() => cluster.startProcess(name));
  }
}

async function waitForOutage(page) {
  await waitForTextInView(page, "No verdict is available");
  await waitForTextInView(page, `Replica 3: ${cluster.replicaUrls[2]}`);
  assert.equal(await page.getByRole("region", { name: "Verdict" }).count(), 0);
}

/** Asserts that the last 10 px of the result's bar show a range with the given title. */
async function checkEndOfResult(page, title) {
  const track = page.getByRole("group", { name: "Result" }).locator(".track");
  const titles = await track.evaluate((element) => {
    element.scrollIntoView({ block: "center" });
    const { right, top, height } = element.getBoundingClientRect();
    return [2, 10].map((offset) => document.elementFromPoint(right - offset, top + height / 2).title);
  });
  for (const actual of titles) assert.match(actual, title);
  await saveScreenshot(page, `explorer ${title}`);
}

function openOverview(page) {
  return page.getByRole("link", { name: "bcr explorer" }).click();
}

test("a killed replica gives no verdict, and offers the same question on the others", async (context) => {
  const page = await openCleanVerdict(context);
  await page.getByRole("combobox").selectOption("aave-v3");
  await killProcesses(context, "replica-1");
  await waitForOutage(page);
  await saveScreenshot(page, "explorer outage");
  await page.getByRole("link", { name: "Replica 2" }).click();
  await waitForSection(page, "Verdict", /^CLEAN.*aave-v3@[\d-]+ on chain 1/);
});

test("a paused replica gives no verdict until it resumes", async (context) => {
  const page = await openCleanVerdict(context);
  cluster.pauseProcess("replica-1");
  await waitForOutage(page).finally(() => cluster.resumeProcess("replica-1"));
  await waitForTextInView(page, /^CLEAN$/);
});

test("a replica without a quorum gives no verdict, also after a reload", async (context) => {
  const page = await openCleanVerdict(context);
  await killProcesses(context, "replica-2", "replica-3");
  await waitForOutage(page);
  await page.reload();
  await waitForOutage(page);
  await openOverview(page);
  await waitForSection(page, "Replicas", /UNAVAILABLE.*UNAVAILABLE/);
});

test("dead keepers are shown as failed", async (context) => {
  const page = await openCleanVerdict(context);
  await killProcesses(context, "keeper-1", "keeper-2");
  await waitForSection(page, "Verdict", /^UNKNOWN.*recent blocks are not.*Keepers FAILED/);
  await checkEndOfResult(page, /^Gap/);
  await openOverview(page);
  await waitForSection(page, "Health", /blocked by the keepers.*Sources OK.*Keepers FAILED.*never-liquidated/);
});

test("a dead source is shown as failed, also beside a CLEAN verdict", async (context) => {
  const page = await openCleanVerdict(context);
  await killProcesses(context, "source");
  await waitForTextInView(page, /Sources FAILED 0 of 1/);
  await saveScreenshot(page, "explorer dead source");
  await openOverview(page);
  await waitForSection(page, "Health", /blocked by the sources.*Attestors FAILED.*Sources FAILED.*no answer/);
});

test("a dead source is named for its failed call, which needs no 10 s of silence", async (context) => {
  const page = await openCleanVerdict(context);
  await killProcesses(context, "source");
  await waitForSection(page, "Verdict", /Sources FAILED.*the latest call failed/);
});

test("dead watchers are shown as failed", async (context) => {
  const page = await openCleanVerdict(context);
  await killProcesses(context, ...watcherNames.slice(1));
  await waitForSection(page, "Verdict", /^PENDING.*Watchers FAILED 1 of 3/);
  await checkEndOfResult(page, /^Claimed, not final/);
  await openOverview(page);
  await waitForSection(page, "Health", /Watchers FAILED.*no heartbeat.*no heartbeat/);
  await waitForTextInView(page, /blocked by the watchers/);
});

test("a final claim with late evidence is disproved everywhere", async (context) => {
  await killProcesses(context, ...watcherNames);
  cluster.runTextCommand(
    "cluster",
    "set-watchers",
    `--token-file=${cluster.dataDirectory}/operator.token`,
    "--threshold=0",
    makeWallet(2),
  );
  const { sequence } = claimWallet(cluster, onceLiquidatedWallet, "--empty", "--wait");
  cluster.runCommand("refute", sequence);
  const page = await openExplorer(context, cluster, browser, onceLiquidatedWallet);
  await waitForSection(page, "Claims", /DISPROVED.*No: disproved.*1,000 returned/);
  await page.getByRole("group", { name: "Claims that do not count" }).getByTitle(`Claim ${sequence}:`).waitFor();
  await page.getByText(`Refutation of claim ${sequence}`).click();
  for (const text of ["after its bond had been returned", /^DISPROVED$/, "Aave v2 LiquidationCall"])
    await waitForTextInView(page, text);
  await saveScreenshot(page, "explorer disproved", { fullPage: true });
  await openOverview(page);
  for (const [filterName, expectedCount] of Object.entries({ Final: 0, Disproved: 1 })) {
    await page.getByRole("link", { name: filterName, exact: true }).click();
    await page.locator("[aria-current=true]", { hasText: filterName }).waitFor();
    assert.equal(await page.getByRole("link", { name: `Claim ${sequence}`, exact: true }).count(), expectedCount);
  }
});
