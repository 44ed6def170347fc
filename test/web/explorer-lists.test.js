import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { startBrowser } from "./browser.js";
import { onceLiquidatedWallet, startCluster } from "./cluster.js";
import { claimWallet, makeWallet, openExplorer } from "./explorer-page.js";

const [cluster, browser] = await Promise.all([startCluster("--replicas=3"), startBrowser()]);

test("the Refuted and Open lists begin with their claims after over 10,000 newer ones", async (context) => {
  const falseClaim = claimWallet(cluster, onceLiquidatedWallet, "--empty");
  const openClaim = claimWallet(cluster, makeWallet(0), "--window=1h");
  const bookPath = join(cluster.dataDirectory, "book.csv");
  writeFileSync(bookPath, Array.from({ length: 10_100 }, (_, index) => makeWallet(index + 1)).join("\n"));
  assert.equal(cluster.runCommand("claim", "submit", "--wallets", bookPath).claim_count, "10100");
  claimWallet(cluster, makeWallet(20_000), "--wait");

  const page = await openExplorer(context, cluster, browser);
  for (const [status, { sequence }] of Object.entries({ Refuted: falseClaim, Open: openClaim })) {
    await page.getByRole("link", { name: status, exact: true }).click();
    await page.getByRole("link", { name: `Claim ${sequence}`, exact: true }).waitFor();
  }
});
