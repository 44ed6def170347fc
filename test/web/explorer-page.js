// Operates the explorer.
import { phoneViewport } from "./browser.js";

/** Returns a wallet without events. */
export function makeWallet(index) {
  return `0x${String(index).padStart(40, "a")}`;
}

/** Submits a claim with a bond of 1000. args are flags of `bcr claim submit`. */
export function claimWallet(cluster, wallet, ...args) {
  return cluster.runCommand("claim", "submit", "--bond=1000", "--wallet", wallet, ...args).claims[0];
}

/** Opens the explorer of replica 1, by default on a 390 px screen, and searches for query if it is set. */
export async function openExplorer(testContext, cluster, browser, query, options) {
  const page = await browser.openPage(testContext, { viewport: phoneViewport, ...options });
  await cluster.waitForListener(cluster.replicaUrls[0]);
  await page.goto(cluster.replicaUrls[0]);
  await page.getByRole("combobox").waitFor();
  if (query) await searchFor(page, query);
  return page;
}

export async function searchFor(page, query) {
  await page.getByRole("searchbox").fill(query);
  await page.getByRole("button", { name: "Search" }).click();
}

/** Waits until the text content of a section, which has no space between cells, matches pattern. */
export function waitForSection(page, name, pattern) {
  return page.getByRole("region", { name, exact: true }).filter({ hasText: pattern }).waitFor();
}
