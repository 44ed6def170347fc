import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { StandardMerkleTree } from "@openzeppelin/merkle-tree";
import { createWalletClient, custom, keccak256, parseEther, publicActions, toHex } from "viem";
import { onceLiquidatedWallet, startCluster } from "../test/web/cluster.js";
import { borrow, deployLoan, startEvm } from "./evm.js";

const cluster = await startCluster();
const { client, stop } = await startEvm();
after(stop);
const loan = await deployLoan(client, JSON.parse(cluster.runTextCommand("certificate", "requirements")));
const wallets = Array.from({ length: 5000 }, (_, index) => keccak256(toHex(`wallet ${index}`)).slice(0, 42));
const certificatePath = join(cluster.dataDirectory, "certificate.json");

/** Returns the lines of the certificate file that `bcr verdict` writes. */
function requestCertificate(...verdictFlags) {
  try {
    cluster.runTextCommand("verdict", "--certificate", certificatePath, "--force", ...verdictFlags);
  } catch (error) {
    if (!(error.status >= 2)) throw error; // The exit codes from 2 are verdicts.
  }
  return readFileSync(certificatePath, "utf8")
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
}

async function borrowAsWallet(certificate, chainClient = client) {
  const address = certificate.verdict.wallet;
  await client.setBalance({ address, value: parseEther("1") });
  await borrow(chainClient, loan, certificate, address);
  assert.ok((await client.getBalance({ address })) > parseEther("1.9"));
}

before(
  async ({ signal }) => {
    cluster.runTextCommand("series", "add", "--first-height=0", "--token-file", join(cluster.genesisPath, "../operator.token"));
    while (requestCertificate("--wallet", wallets[0])[0].verdict.kind !== "VERDICT_KIND_CLEAN")
      await sleep(200, null, { signal });
  },
  { timeout: 120_000 },
);

test("a clean wallet gets a loan", async () => {
  await borrowAsWallet(requestCertificate("--wallet", wallets[0])[0]);
});

test("a loan works through an endpoint that limits the range of eth_getLogs", async () => {
  const request = (call) =>
    call.method === "eth_getLogs" && !(call.params[0].toBlock - call.params[0].fromBlock <= 500)
      ? Promise.reject({ code: -32602, message: "exceed maximum block range: 500" })
      : client.request(call);
  const limited = createWalletClient({ chain: client.chain, transport: custom({ request }), pollingInterval: 20 });
  await borrowAsWallet(requestCertificate("--wallet", wallets[2])[0], limited.extend(publicActions));
});

test("a liquidated wallet gets no loan", async () => {
  await assert.rejects(borrowAsWallet(requestCertificate("--wallet", onceLiquidatedWallet)[0]), /NotClean/);
});

test("a certificate under a weaker policy gets no loan", async () => {
  await assert.rejects(borrowAsWallet(requestCertificate("--wallet", wallets[1], "--max-lag=off")[0]), /InvalidSignatures/);
});

test("a contract with a lookback lends after an old liquidation, and only with a certificate of that lookback", async () => {
  const requirements = JSON.parse(cluster.runTextCommand("certificate", "requirements", "--lookback=300s"));
  const recentLoan = await deployLoan(client, requirements);
  const borrowWithLookback = async (lookback) => {
    const [certificate] = requestCertificate("--wallet", onceLiquidatedWallet, `--lookback=${lookback}`);
    assert.equal(certificate.verdict.kind, "VERDICT_KIND_CLEAN");
    await client.setBalance({ address: onceLiquidatedWallet, value: parseEther("1") });
    await borrow(client, recentLoan, certificate, onceLiquidatedWallet);
  };
  await assert.rejects(borrowWithLookback("299s"), /InvalidSignatures/);
  await borrowWithLookback("300s");
});

test("a book is an OpenZeppelin tree, and a wallet in it gets a loan", async () => {
  const bookPath = join(cluster.dataDirectory, "book.csv");
  writeFileSync(bookPath, [...wallets, onceLiquidatedWallet].join("\n"));
  const [book, ...leaves] = requestCertificate("--wallets", bookPath, "--output", `${bookPath}.out`);
  const tree = StandardMerkleTree.of(leaves, ["address", "uint8", "uint64", "uint64", "uint64"], { sortLeaves: false });
  assert.equal(book.book_root, tree.root);
  const certificate = JSON.parse(cluster.runTextCommand("certificate", "extract", certificatePath, "--wallet", wallets[4321]));
  assert.deepEqual(certificate.proof, tree.getProof(leaves.find(([wallet]) => wallet === wallets[4321])));
  await borrowAsWallet(certificate);
});
