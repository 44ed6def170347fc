// Compares a combined verdict with its slowest chain's, through the CLI, HTTP and TypeScript. After scripts/test-web:
//
//   CHAINS=ethereum,base WALLET_COUNT=2000000 PROCESSOR_IDS=0,1,2 node test/web/combined.benchmark.js
//
// PROCESSOR_IDS, if set, gives each chain's processes one processor, and the last to the lender.
import { execFile, execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Client, CombinedClient, parseChains, parseRequirements, VerdictKind } from "@wuyan-lending/bcr";
import { repositoryDirectory, startCluster } from "./cluster.js";

const names = (process.env.CHAINS ?? "ethereum,base,optimism,arbitrum").split(",");
const wallets = Array.from({ length: Number(process.env.WALLET_COUNT ?? 200_000) }, () => `0x${randomBytes(20).toString("hex")}`);
const cluster = await startCluster("--replicas=1", ...names.flatMap((name) => ["--chain", name]));
const [bookPath, chainsPath] = ["book.csv", "lender-chains.json"].map((name) => join(cluster.dataDirectory, name));
writeFileSync(bookPath, wallets.join("\n"));
const requirements = parseRequirements(cluster.runCommand("policy", "requirements"));
const policy = { builtin: "never-liquidated" };
const jsonRequirements = requirements.map(({ chain, registryId }) => ({ chain, registryId, policy }));

/** Returns the URL of a proxy that adds roundTripMs to url. */
async function startProxy(url, roundTripMs) {
  const server = createServer({ noDelay: true }, (downstream) => {
    const upstream = connect({ port: new URL(url).port, host: "127.0.0.1", noDelay: true });
    upstream
      .on("data", (chunk) => setTimeout(() => downstream.write(chunk), roundTripMs))
      .on("error", () => downstream.destroy());
    downstream.on("error", () => upstream.destroy()).pipe(upstream);
    for (const socket of [upstream, downstream]) socket.unref();
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

/** Writes the lender's chains.json, and returns its chains. */
async function connectChains(roundTripMs) {
  const file = JSON.parse(readFileSync(cluster.genesisPath));
  for (const chain of file.chains) {
    const url = chain.genesis.replicas[0].client_url;
    chain.registry_urls = [roundTripMs > 0 ? await startProxy(url, roundTripMs) : url];
  }
  writeFileSync(chainsPath, JSON.stringify(file));
  return parseChains(JSON.stringify(file));
}

function runVerdict(flags, chain) {
  const args = ["verdict", "--genesis", chainsPath, ...flags, ...(chain ? ["--chain", chain.name] : [])];
  return promisify(execFile)(join(repositoryDirectory, "bin/bcr"), args);
}

async function postJson({ replicaUrls }, method, request) {
  const options = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(request) };
  const response = await fetch(`${replicaUrls[0]}/bcr.v1.${method}`, options);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function postBatches(chain, method, request) {
  let offset = 0;
  const sendBatches = async () => {
    while (offset < wallets.length) {
      offset += 2000;
      await postJson(chain, method, { ...request, wallets: wallets.slice(offset - 2000, offset) });
    }
  };
  await Promise.all([sendBatches(), sendBatches()]);
}

/** Alternates between read(undefined), which is combined, and read(chain) for each of chains. It prints the medians and ranges. */
async function compareTimes(name, chains, repeatCount, read) {
  const times = [undefined, ...chains].map(() => []);
  for (let repeat = 0; repeat < repeatCount; repeat++) {
    for (const [index, chain] of [undefined, ...chains].entries()) {
      const startTime = performance.now();
      await read(chain, index - 1);
      times[index].push(performance.now() - startTime);
    }
  }
  const getMedian = (values) => values.sort((left, right) => left - right)[values.length >> 1];
  const [combined, ...singles] = times;
  const [slowest] = singles.sort((left, right) => getMedian(right) - getMedian(left));
  const formatTimes = (values) => `${getMedian(values).toFixed(1)} ms (${values[0].toFixed(1)} to ${values.at(-1).toFixed(1)})`;
  console.log(
    `${name}: ${formatTimes(combined)} / ${formatTimes(slowest)} = ${(getMedian(combined) / getMedian(slowest)).toFixed(2)}`,
  );
}

function assignCores(cores) {
  const setCore = (pid, core) => execFileSync("taskset", ["-apc", core, String(pid)]);
  for (const line of execFileSync("pgrep", ["-af", cluster.dataDirectory], { encoding: "utf8" }).trim().split("\n")) {
    setCore(Number.parseInt(line, 10), cores[Math.max(names.indexOf(line.match(/\/chains\/([^/]+)\//)?.[1]), 0)]);
  }
  setCore(process.pid, cores.at(-1));
}

test("combined verdicts", async () => {
  for (const name of names) cluster.runTextCommand("series", "add", "--chain", name, "--first-height=0");
  if (process.env.PROCESSOR_IDS) assignCores(process.env.PROCESSOR_IDS.split(","));
  const [wallet] = wallets;
  for (const roundTripMs of [20, 0]) {
    const chains = await connectChains(roundTripMs);
    const [combined, clients] = [new CombinedClient(chains, requirements), chains.map((chain) => new Client(chain))];
    while ((await combined.getVerdict(wallet)).kind !== VerdictKind.CLEAN) await sleep(200);
    const label = `one wallet, round trip ${roundTripMs} ms`;
    await compareTimes(`CLI, ${label}`, chains, 31, (chain) => runVerdict(["--wallet", wallet], chain));
    await compareTimes(`HTTP, ${label}`, chains, 101, (chain) =>
      chain
        ? postJson(chain, "RegistryService/GetVerdict", { wallet, policy })
        : postJson(chains[0], "CombinedService/GetCombinedVerdict", { wallet, requirements: jsonRequirements }),
    );
    await compareTimes(`TypeScript, ${label}`, chains, 101, (chain, index) =>
      chain ? clients[index].getVerdict(wallet, requirements[index].policy) : combined.getVerdict(wallet),
    );
    if (roundTripMs > 0) continue;
    // The chains take equally long for a book, so only the first is read alone.
    for (const extension of ["csv", "jsonl"]) {
      const flags = ["--wallets", bookPath, "--force", "--output", `${bookPath}.out.${extension}`];
      await compareTimes(`CLI, book as ${extension}`, [chains[0]], 3, (chain) => runVerdict(flags, chain));
    }
    await compareTimes("HTTP, book as outlines", [chains[0]], 3, (chain) =>
      chain
        ? postBatches(chain, "RegistryService/BatchGetVerdicts", { policy, outline: true })
        : postBatches(chains[0], "CombinedService/BatchGetCombinedVerdicts", { requirements: jsonRequirements, outline: true }),
    );
    await compareTimes("TypeScript, getOutlines of a book against getVerdicts", [chains[0]], 3, (chain) =>
      chain ? clients[0].getVerdicts(wallets, requirements[0].policy) : combined.getOutlines(wallets),
    );
  }
});
