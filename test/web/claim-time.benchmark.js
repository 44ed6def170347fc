// Prints the median time of a claim through the TypeScript package. After scripts/test-web: node test/web/claim-time.benchmark.js
import { appendFileSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { Account, Client, createSource, getBuiltinPolicy } from "@wuyan-lending/bcr";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { startCluster, writeLiquidations } from "./cluster.js";

const claimCount = 5;
const temporaryDirectory = mkdtempSync(join(tmpdir(), "bcr-claim-time-"));
after(() => rmSync(temporaryDirectory, { recursive: true }));
const eventsPath = join(temporaryDirectory, "events.jsonl");
const listWallets = (digit) => Array.from({ length: claimCount }, (_, index) => `0x${digit.repeat(39)}${index}`);
for (const wallet of listWallets("b")) {
  const walletPath = join(temporaryDirectory, wallet);
  const liquidations = Array.from({ length: 10_000 }, (_, index) => ({ height: index % 900 }));
  writeLiquidations(walletPath, wallet, liquidations);
  appendFileSync(eventsPath, readFileSync(walletPath));
}
const cluster = await startCluster("--replicas=3", "--extra-events", eventsPath);
const getMedian = (values) => values.sort((left, right) => left - right)[values.length >> 1].toFixed(1);

for (const [name, wallets] of Object.entries({ empty: listWallets("e"), "10,000 members": listWallets("b") })) {
  test(name, async (context) => {
    const signer = privateKeyToAccount(generatePrivateKey());
    cluster.runCommand("account", "transfer", "--to", signer.address, "--amount=100000");
    const account = new Account(new Client(cluster), signer);
    const source = createSource([cluster.sourceUrl]);
    const wallTimes = [];
    const cpuTimes = [];
    for (const wallet of wallets) {
      const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
      await account.submitPlan(await account.planClaims(source, { wallet, policy: getBuiltinPolicy("never-liquidated", 1n) }));
      const { user, system } = process.cpuUsage(startUsage);
      wallTimes.push(performance.now() - startTime);
      cpuTimes.push((user + system) / 1000);
    }
    context.diagnostic(`${getMedian(wallTimes)} ms, with ${getMedian(cpuTimes)} ms of the client's CPU time`);
  });
}
