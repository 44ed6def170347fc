import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { startBrowser } from "./browser.js";
import { startCluster, twiceLiquidatedWallet } from "./cluster.js";

const [cluster, { openPage }] = await Promise.all([startCluster(), startBrowser()]);
const { runCommand, sourceUrl } = cluster;
const [registryUrl] = cluster.replicaUrls;

const contentTypes = { "/index.html": "text/html", "/style.css": "text/css", "/dist/main.js": "text/javascript" };

// The page has its own origin, so every API call is subject to CORS.
const pageServer = createServer((request, response) => {
  if (!(request.url in contentTypes)) return response.writeHead(404).end();
  const content = readFileSync(new URL(`../../examples/borrower-web/public${request.url}`, import.meta.url));
  response.writeHead(200, { "Content-Type": contentTypes[request.url] }).end(content);
});
await once(pageServer.listen(0, "127.0.0.1").unref(), "listening");

/** Opens the page with an EIP-1193 wallet whose account has a balance of 5000. */
async function openBorrowerPage(context) {
  const account = privateKeyToAccount(generatePrivateKey());
  runCommand("account", "transfer", "--to", account.address, "--amount=5000");
  const page = await openPage(context);
  await page.exposeFunction("handleWalletRequest", ({ method, params }) => {
    if (method === "eth_requestAccounts") return [account.address];
    assert.equal(method, "eth_signTypedData_v4");
    return account.signTypedData(JSON.parse(params[1]));
  });
  await page.addInitScript("window.ethereum = { request: (request) => handleWalletRequest(request) }");
  await page.goto(`http://127.0.0.1:${pageServer.address().port}/index.html`);
  await page.getByLabel("Registry URL").fill(registryUrl);
  await page.getByLabel("Source URL").fill(sourceUrl);
  return { page, account };
}

async function submitForm(page) {
  await page.getByRole("button").click();
  return page.locator("output:not(:empty)").innerText();
}

test("an empty claim reaches CLEAN and returns the bond", async (context) => {
  const { page, account } = await openBorrowerPage(context);
  assert.equal(await submitForm(page), "Verdict: CLEAN");
  assert.match(await page.getByRole("list").innerText(), /Members: 0.*is FINAL/s);
  assert.equal(runCommand("account", "balance", account.address).available, "5000");
});

test("a claim with members becomes final and gives EVENTS_FOUND", async (context) => {
  const { page } = await openBorrowerPage(context);
  await page.getByLabel("Wallet").fill(twiceLiquidatedWallet);
  assert.equal(await submitForm(page), "Verdict: EVENTS_FOUND");
  assert.match(await page.getByRole("list").innerText(), /Members: 2.*is FINAL/s);
});

test("a lost response is retried without a second claim", async (context) => {
  const { page, account } = await openBorrowerPage(context);
  await page.route("**/SubmitClaim", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  assert.equal(await submitForm(page), "Verdict: CLEAN");
  assert.equal(runCommand("claim", "list", "--account", account.address).claims.length, 1);
});

test("a refusal shows its cause", async (context) => {
  const { page } = await openBorrowerPage(context);
  await page.getByLabel("Bond").fill("5001");
  assert.match(await submitForm(page), /^Error: .*5001/);
});
