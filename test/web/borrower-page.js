// Serves and operates examples/borrower-web.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { join } from "node:path";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { PrepareClaimResponseSchema } from "@wuyan-lending/bcr";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { phoneViewport } from "./browser.js";
import { repositoryDirectory } from "./cluster.js";

const contentTypes = {
  "/index.html": "text/html",
  "/style.css": "text/css",
  "/dist/main.js": "text/javascript",
  "/config.json": "application/json",
};

/** The page has its own origin, so every API call is subject to CORS. */
export async function servePage(testContext, config, tlsOptions) {
  const server = (tlsOptions ? https : http).createServer(tlsOptions ?? {}, (request, response) => {
    const [url] = request.url.split("?");
    if (!(url in contentTypes)) return response.writeHead(404).end();
    const path = join(repositoryDirectory, "examples/borrower-web/public", url);
    response
      .writeHead(200, { "Content-Type": contentTypes[url] })
      .end(url === "/config.json" ? JSON.stringify(config) : readFileSync(path));
  });
  testContext.after(() => void server.close());
  // A failure of an earlier hook skips that one, and the server must not keep the process alive.
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `${tlsOptions ? "https" : "http"}://127.0.0.1:${server.address().port}/index.html`;
}

/** Installs an EIP-1193 wallet in every tab. A test may replace approveSignature, which stands for the user. */
export async function installWallet(profile, account) {
  const wallet = { account, promptCount: 0, approveSignature: () => true };
  let connectedAddresses = [];
  await profile.exposeFunction("handleWalletRequest", async ({ method, params }) => {
    if (method === "eth_requestAccounts") connectedAddresses = [account.address];
    if (method === "eth_requestAccounts" || method === "eth_accounts") return connectedAddresses;
    assert.equal(method, "eth_signTypedData_v4");
    wallet.promptCount++;
    return (await wallet.approveSignature()) ? account.signTypedData(JSON.parse(params[1])) : null;
  });
  await profile.addInitScript(`window.ethereum = {
    on() {},
    request: async (request) => (await handleWalletRequest(request)) ?? Promise.reject({ code: 4001, message: "rejected" }),
  }`);
  return wallet;
}

/** Opens the page on a 390 px screen, in a new profile. The default account is a new one with a balance of 5000. */
export async function openBorrowerPage(testContext, cluster, browser, { config, tlsOptions, account } = {}) {
  const page = await browser.openPage(testContext, { viewport: phoneViewport });
  const wallet = await installWallet(page.context(), account ?? privateKeyToAccount(generatePrivateKey()));
  const { address } = wallet.account;
  if (!account) cluster.runCommand("account", "transfer", "--to", address, "--amount=5000");
  await page.goto(
    await servePage(testContext, { replicaUrls: cluster.replicaUrls, sourceUrls: [cluster.sourceUrl], ...config }, tlsOptions),
  );
  return { page, wallet, listClaims: () => cluster.runCommand("claim", "list", "--account", address).claims };
}

/**
 * Waits until the button is enabled and can receive a click, and activates it with the keyboard. The verdict's arrival moves the
 * form, and a mouse click is lost if that happens between mousedown and mouseup.
 */
export async function clickButton(page, name) {
  const button = page.getByRole("button", { name });
  await button.click({ trial: true });
  await button.press("Enter");
}

/** Connects the wallet, fills in the form by field name, and submits it for review. */
export async function requestReview(page, fields = {}) {
  await clickButton(page, "Connect wallet");
  for (const [name, value] of Object.entries(fields)) {
    const field = page.locator(`[name=${name}]`);
    await (name === "policy" || name === "windowMs" ? field.selectOption(value) : field.fill(value));
  }
  await clickButton(page, "Review");
}

export async function submitClaim(page, fields) {
  await requestReview(page, fields);
  await clickButton(page, "Sign and submit");
}

/** Makes the source dishonest: editResponse changes each of its prepared claims. */
export function interceptSource(page, editResponse) {
  return page.route("**/PrepareClaim", async (route) => {
    const response = await route.fetch();
    const prepared = fromBinary(PrepareClaimResponseSchema, await response.body());
    editResponse(prepared);
    await route.fulfill({ response, body: Buffer.from(toBinary(PrepareClaimResponseSchema, prepared)) });
  });
}

export function removeMembers(prepared) {
  prepared.provenMembers = new Uint8Array();
}
