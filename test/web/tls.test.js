import assert from "node:assert/strict";
import { createHash, X509Certificate } from "node:crypto";
import { test } from "node:test";
import { clickButton, openBorrowerPage, submitClaim } from "./borrower-page.js";
import { startBrowser, waitForTextInView } from "./browser.js";
import { startCluster, twiceLiquidatedWallet } from "./cluster.js";
import { makeWallet, openExplorer, searchFor, waitForSection } from "./explorer-page.js";

const cluster = await startCluster("--replicas=3");
const tlsOptions = await cluster.restartWithTls();
const publicKey = new X509Certificate(tlsOptions.cert).publicKey.export({ type: "spki", format: "der" });
// This browser trusts the cluster's certificate, as it would one from a public authority.
const trustingBrowser = await startBrowser(
  `--ignore-certificate-errors-spki-list=${createHash("sha256").update(publicKey).digest("base64")}`,
);
const defaultBrowser = await startBrowser();

test("over TLS a claim becomes final, and its link opens the explorer", async (context) => {
  const { page } = await openBorrowerPage(context, cluster, trustingBrowser, { tlsOptions });
  const protocols = new Set();
  page.context().on("request", (request) => protocols.add(new URL(request.url()).protocol));
  await submitClaim(page, { wallet: twiceLiquidatedWallet });
  await waitForTextInView(page, "Your bond of 1,000 units came back.");
  const [explorer] = await Promise.all([
    page.context().waitForEvent("page"),
    page.getByRole("link", { name: "Details" }).click(),
  ]);
  await explorer.getByText("Compound v2 LiquidateBorrow").filter({ visible: true }).first().waitFor();
  assert.deepEqual([...protocols], ["https:"]);
});

test("over TLS the explorer reaches every replica and shows a verdict", async (context) => {
  const page = await openExplorer(context, cluster, trustingBrowser);
  await waitForSection(page, "Replicas", /(https:.*ready.*){3}/);
  await searchFor(page, makeWallet(1));
  await waitForTextInView(page, /^UNKNOWN$/);
});

test("an untrusted certificate shows an error that names the replica", async (context) => {
  const { page } = await openBorrowerPage(context, cluster, defaultBrowser);
  await clickButton(page, "Connect wallet");
  await waitForTextInView(page, /no answer from https:\/\/127.0.0.1.*certificate/);
});
