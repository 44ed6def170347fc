// Compares a combined verdict with its slowest chain's, through the CLI, HTTP, Go and TypeScript. After scripts/test-web:
//
//   WALLET_COUNT=2000000 PROCESSORS="0-3 4-7 8-11 12-15 16-31" node test/web/combined.benchmark.js
//
// PROCESSORS, if set, has the processors of each of CHAINS, and then the lender's. CASES is a pattern for the names of the comparisons.
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { create, toBinary } from "@bufbuild/protobuf";
import {
  BatchGetVerdictsRequestSchema,
  CombinedClient,
  GetVerdictRequestSchema,
  parseChains,
  parseRequirements,
  VerdictKind,
} from "@wuyan-lending/bcr";
import { getAddress } from "viem";
import { Cluster, oftenLiquidatedWallet, onceLiquidatedWallet, repositoryDirectory, twiceLiquidatedWallet } from "./cluster.js";

const { CHAINS = "ethereum,base,optimism,arbitrum", WALLET_COUNT = 200_000, BOOK_REPEAT_COUNT = 3, CASES = "" } = process.env;
const names = CHAINS.split(",");
const liquidatedWallets = [onceLiquidatedWallet, twiceLiquidatedWallet, oftenLiquidatedWallet];
/** These wallets are liquidated on Ethereum, which must be the first chain. */
const isLiquidated = (index) => index % 100 === 99;
const addresses = randomBytes(20 * Number(WALLET_COUNT));
const book = Array.from({ length: Number(WALLET_COUNT) }, (_, index) =>
  isLiquidated(index) ? liquidatedWallets[index % 3] : `0x${addresses.toString("hex", 20 * index, 20 * index + 20)}`,
).join("\n");
const wallets = book.split("\n");
const [wallet] = wallets;
// The test runner is not used, because its hooks slow every promise.
const cluster = new Cluster(["--replicas=1", ...names.flatMap((name) => ["--chain", name])]);
await cluster.waitUntilReady();
const cleanups = [() => cluster.stop()];
const [bookPath, chainsPath] = ["book.csv", "lender-chains.json"].map((name) => join(cluster.dataDirectory, name));
const [bcrPath, readerPath] = ["bcr", "combined-reader"].map((name) => join(repositoryDirectory, "bin", name));
writeFileSync(bookPath, book);
const requirements = parseRequirements(cluster.runCommand("policy", "requirements"));
const policy = { builtin: "never-liquidated" };
const jsonRequirements = requirements.map(({ chain, registryId }) => ({ chain, registryId, policy }));

/** Returns the URL of a proxy that adds roundTripMs to url. It has a thread of its own, so it does not delay the lender. */
async function startProxy(url, roundTripMs) {
  const proxy = new Worker(new URL("delay-proxy.js", import.meta.url), { workerData: { port: new URL(url).port, roundTripMs } });
  cleanups.push(() => proxy.terminate());
  return `http://127.0.0.1:${await once(proxy, "message")}`;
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

/** Returns a function that has the Go lender read one chain, or all, and resolves to the milliseconds that it measured. */
function startGoLender() {
  const lender = spawn(readerPath, [chainsPath, bookPath], { stdio: ["pipe", "pipe", "inherit"] });
  cleanups.push(() => lender.kill());
  const lines = createInterface(lender.stdout)[Symbol.asyncIterator]();
  return async (method, chain) => {
    lender.stdin.write(`${method} ${chain?.name ?? "all"}\n`);
    return Number((await lines.next()).value ?? assert.fail("the Go lender exited"));
  };
}

const runVerdict = (...flags) => promisify(execFile)(bcrPath, ["verdict", "--genesis", chainsPath, ...flags]);
const selectChain = (chain) => (chain ? ["--chain", chain.name] : []);

/** Returns the flags of a combined verdict that requires only chain. */
function pinChain(chain) {
  const path = join(cluster.dataDirectory, `${chain.name}.yaml`);
  writeFileSync(path, `include: never-liquidated\nchains: {${chain.name}: {registry_id: "${chain.registryId}"}}\n`);
  return ["--policy", path];
}

async function writeBook(extension, flags) {
  const outputFlags = ["--force", "--output", `${bookPath}.${extension}`];
  const { stderr } = await runVerdict("--wallets", bookPath, ...outputFlags, ...flags).catch((failure) => failure);
  assert.equal(stderr, `${(wallets.length / 100) * 99} CLEAN, ${wallets.length / 100} EVENTS_FOUND\n`);
}

async function writeHistories() {
  const flags = ["--genesis", chainsPath, "--wallets", bookPath, "--at-most=0", "--force", "--output", `${bookPath}.csv`];
  const { stderr } = await promisify(execFile)(bcrPath, ["history", ...flags]).catch((failure) => failure);
  assert.equal(stderr, `${(wallets.length / 100) * 99} MET, ${wallets.length / 100} NOT_MET, 0 UNKNOWN, 0 INVALID\n`);
}

function checkKinds(verdicts, clean = VerdictKind.CLEAN, eventsFound = VerdictKind.EVENTS_FOUND) {
  assert.ok(verdicts.every(({ kind }, index) => kind === (isLiquidated(index) ? eventsFound : clean)));
}

async function postJson({ replicaUrls }, method, request) {
  const options = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(request) };
  const response = await fetch(`${replicaUrls[0]}/bcr.v1.${method}`, options);
  if (!response.ok) throw new Error(await response.text());
  const { verdict, outlines, outlineIndexes } = await response.json();
  checkKinds(outlineIndexes?.map((index) => outlines[index]) ?? [verdict], "VERDICT_KIND_CLEAN", "VERDICT_KIND_EVENTS_FOUND");
}

/** Sends body to each of chains and decodes nothing, which is the least that a client on top of fetch can do. */
function fetchEncoded(chains, method, body) {
  const options = { method: "POST", headers: { "Content-Type": "application/proto" }, body };
  const readResponse = async (response) => (response.ok ? response.arrayBuffer() : assert.fail(await response.text()));
  return Promise.all(
    chains.map(({ replicaUrls }) => fetch(`${replicaUrls[0]}/bcr.v1.RegistryService/${method}`, options).then(readResponse)),
  );
}

/** The batches go to each of chains in turn. */
async function postBatches(chains, method, request) {
  let offset = 0;
  const sendBatches = async () => {
    while (offset < wallets.length) {
      offset += 2000;
      await postJson(chains[(offset / 2000) % chains.length], method, {
        ...request,
        wallets: wallets.slice(offset - 2000, offset),
      });
    }
  };
  await Promise.all(Array.from({ length: 8 }, sendBatches));
}

/**
 * Alternates between read(undefined), which is combined, and read(chain, index) for each of chains. A read that resolves to a number
 * has timed itself. It prints the median and range of the combined reads and of the slowest chain's, in milliseconds.
 */
async function compareTimes(name, chains, repeatCount, read) {
  if (!name.match(CASES)) return;
  const times = [undefined, ...chains].map(() => []);
  for (let repeat = 0; repeat < repeatCount; repeat++) {
    for (const [index, chain] of [undefined, ...chains].entries()) {
      await sleep(2); // A replica confirms reads once a millisecond, so a read right after another would wait.
      const startTime = performance.now();
      const result = await read(chain, index - 1);
      times[index].push(typeof result === "number" ? result : performance.now() - startTime);
    }
  }
  const getMedian = (values) => values.sort((left, right) => left - right)[values.length >> 1];
  const [combined, ...singles] = times;
  const [slowest] = singles.sort((left, right) => getMedian(right) - getMedian(left));
  const formatTime = (value) => value.toFixed(value < 100 ? 2 : 0);
  const formatTimes = (values) => `${formatTime(getMedian(values))} (${formatTime(values[0])} to ${formatTime(values.at(-1))})`;
  const ratio = getMedian(combined) / getMedian(slowest);
  console.log(`${name}: ${formatTimes(combined)} / ${formatTimes(slowest)} = ${ratio.toFixed(2)}`);
}

function assignProcessors(lists) {
  const setAffinity = (pid, list) => execFileSync("taskset", ["-apc", list, String(pid)]);
  for (const line of execFileSync("pgrep", ["-af", cluster.dataDirectory], { encoding: "utf8" }).trim().split("\n")) {
    setAffinity(Number.parseInt(line, 10), lists[Math.max(names.indexOf(line.match(/\/chains\/([^/]+)\//)?.[1]), 0)]);
  }
  setAffinity(process.pid, lists.at(-1));
}

async function compareWallet(roundTripMs, repeatCount) {
  const chains = await connectChains(roundTripMs);
  const combined = new CombinedClient(chains, requirements);
  const singles = requirements.map((required) => new CombinedClient(chains, [required]));
  while ((await combined.getVerdict(wallet)).kind !== VerdictKind.CLEAN) await sleep(200);
  const [label, readInGo] = [`wallet at ${roundTripMs} ms`, startGoLender()];
  await compareTimes(`CLI, ${label}`, chains, 11, (chain) => runVerdict("--wallet", wallet, ...selectChain(chain)));
  await compareTimes(`HTTP, ${label}`, chains, repeatCount, (chain) =>
    chain
      ? postJson(chain, "RegistryService/GetVerdict", { wallet, policy })
      : postJson(chains[0], "CombinedService/GetCombinedVerdict", { wallet, requirements: jsonRequirements }),
  );
  await compareTimes(`Go, ${label}`, chains, repeatCount, (chain) => readInGo("wallet", chain));
  await compareTimes(`TypeScript, ${label}`, chains, repeatCount, async (chain, index) =>
    checkKinds([await (chain ? singles[index] : combined).getVerdict(wallet)]),
  );
  const body = toBinary(GetVerdictRequestSchema, create(GetVerdictRequestSchema, { wallet, policy }));
  await compareTimes(`fetch alone, ${label}`, chains, repeatCount, (chain) =>
    fetchEncoded(chain ? [chain] : chains, "GetVerdict", body),
  );
}

/** The chains take equally long for a book, so only the first is read alone. Both sides get the same fields, except with --chain. */
async function compareBook() {
  const [chains, readInGo] = [await connectChains(0), startGoLender()];
  const compareReads = (name, read) => compareTimes(name, [chains[0]], Number(BOOK_REPEAT_COUNT), read);
  await compareReads("CLI, book, CSV", (chain) => writeBook("csv", chain ? pinChain(chain) : []));
  await compareReads("CLI, book, JSON Lines", (chain) => writeBook("jsonl", chain ? pinChain(chain) : []));
  await compareReads("CLI, book, CSV against --chain", (chain) => writeBook("csv", selectChain(chain)));
  await compareReads("CLI, history against verdict", (isVerdict) => (isVerdict ? writeBook("csv", []) : writeHistories()));
  const postBook = (servers) => (chain) =>
    chain
      ? postBatches([chain], "RegistryService/BatchGetVerdicts", { policy, outline: true })
      : postBatches(servers, "CombinedService/BatchGetCombinedVerdicts", { requirements: jsonRequirements, outline: true });
  await compareReads("HTTP, book, one replica", postBook([chains[0]]));
  await compareReads("HTTP, book, all replicas", postBook(chains));
  await compareReads("Go, book", (chain) => readInGo("outlines", chain));
  await compareReads("Go, book with coverage", (chain) => readInGo("verdicts", chain));
  const [combined, first] = [requirements, requirements.slice(0, 1)].map((required) => new CombinedClient(chains, required));
  await compareReads("TypeScript, book", async (chain) => checkKinds(await (chain ? first : combined).getOutlines(wallets)));
  const checksummed = wallets.slice(0, 20_000).map((address) => getAddress(address));
  const checksummedBook = wallets.map((_, index) => checksummed[index % checksummed.length]);
  await compareReads("TypeScript, checksummed book", async (chain) =>
    checkKinds(await (chain ? first : combined).getOutlines(checksummedBook)),
  );
  const request = { packedWallets: addresses.subarray(0, 20 * 10_000), policy, outline: true };
  const body = toBinary(BatchGetVerdictsRequestSchema, create(BatchGetVerdictsRequestSchema, request));
  const sendQuarter = async (targets) => {
    for (let count = 0; count < wallets.length / 4; count += 10_000) await fetchEncoded(targets, "BatchGetVerdicts", body);
  };
  await compareReads("fetch alone, book", (chain) =>
    Promise.all(Array.from({ length: 4 }, () => sendQuarter(chain ? [chain] : chains))),
  );
}

try {
  execFileSync("go", ["build", "-o", readerPath, "./combined-reader"], { cwd: import.meta.dirname });
  cluster.runTextCommand("series", "add", "--first-height=0");
  if (process.env.PROCESSORS) assignProcessors(process.env.PROCESSORS.split(" "));
  await compareWallet(0, 301);
  await compareWallet(20, 21);
  await compareBook();
} finally {
  await Promise.all(cleanups.map((runCleanup) => runCleanup()));
}
