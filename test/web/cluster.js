// Runs `bcr dev` on free ports, and injects faults into its processes. scripts/test-web builds the executable.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, existsSync, mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

/** Wallets that have liquidations in extra-events.jsonl. */
export const twiceLiquidatedWallet = `0x${"2".repeat(40)}`;
export const onceLiquidatedWallet = `0x${"3".repeat(40)}`;
/** A wallet with two Compound v2 repayments and two crvUSD liquidations, of which one each has an EventMark. */
export const markedWallet = `0x${"c0".repeat(20)}`;
/** A wallet with 30 liquidations on every cluster. */
export const oftenLiquidatedWallet = `0x${"f1".repeat(20)}`;

export const repositoryDirectory = join(import.meta.dirname, "../..");
const executablePath = join(repositoryDirectory, "bin/bcr");
const extraEventsPath = join(repositoryDirectory, "cmd/bcr/testdata/client/extra-events.jsonl");
const baseVariables = { PATH: process.env.PATH };

/** Starts a cluster that runs until the file's tests end. Call it at the top level. devArguments are flags of `bcr dev`. */
export async function startCluster(...devArguments) {
  const cluster = new Cluster(devArguments);
  after(() => cluster.stop());
  await cluster.waitUntilReady();
  return cluster;
}

/** Writes a file for --extra-events, with an Aave v2 liquidation of wallet for each {height, data} of liquidations. */
export function writeLiquidations(path, wallet, liquidations) {
  const { contract, topics } = JSON.parse(readFileSync(extraEventsPath, "utf8").split("\n")[0]);
  topics[3] = `0x${wallet.slice(2).padStart(64, "0")}`;
  writeFileSync(path, liquidations.map((liquidation) => `${JSON.stringify({ contract, topics, ...liquidation })}\n`).join(""));
}

/** A process name is "source", "replica-N", "watcher-N" or "keeper-N", with N from 1. With several chains it is "CHAIN/replica-N". */
export class Cluster {
  dataDirectory = mkdtempSync(join(tmpdir(), "bcr-web-"));
  #eventsPath = `${this.dataDirectory}.jsonl`;
  #variables = { ...baseVariables };
  /** The pid and arguments of each process, by name. The pid of a killed process is undefined. */
  #processes = new Map();
  /** `bcr dev`, and then each restarted process. */
  #children = [];

  constructor(devArguments) {
    process.on("exit", () => {
      for (const { child } of this.#children) child.kill("SIGKILL");
    });
    const liquidations = Array.from({ length: 30 }, (_, index) => ({ height: 700 + index }));
    writeLiquidations(this.#eventsPath, oftenLiquidatedWallet, liquidations);
    appendFileSync(this.#eventsPath, readFileSync(extraEventsPath));
    // A source directory selects a single source, which the tests restart to add events.
    const sourceArgument = `--source-dir=${join(this.dataDirectory, "source")}`;
    const eventArguments = devArguments.includes("--extra-events") ? [] : ["--extra-events", this.#eventsPath];
    const sourceArguments = devArguments.includes("--chain") ? [] : [sourceArgument];
    const chainArguments = [...sourceArguments, ...eventArguments, "--source-arg=--blocks=1000"];
    this.#spawnChild(
      ["dev", "--data-dir", this.dataDirectory, "--base-port=0", ...chainArguments, ...devArguments],
      "pipe",
      "inherit",
    );
  }

  #spawnChild(args, stdout, stderr) {
    const child = spawn(executablePath, args, { env: baseVariables, stdio: ["ignore", stdout, stderr] });
    this.#children.push({ child, exited: once(child, "exit") });
    return child;
  }

  async waitUntilReady() {
    const { child } = this.#children[0];
    for await (const line of createInterface(child.stdout)) {
      const [, name, value] = line.match(/export (\w+)="?([^"]+)/) ?? [];
      if (name) this.#variables[name] = value;
      if (!line.includes("The cluster is ready")) continue;
      this.genesisPath = this.#variables.BCR_GENESIS;
      const file = JSON.parse(readFileSync(this.genesisPath));
      this.chains = file.chains;
      this.genesis = file.chains?.[0].genesis ?? file;
      this.replicaUrls = this.genesis.replicas.map((replica) => replica.client_url);
      this.sourceUrl = this.#variables.BCR_SOURCE;
      return this.#findProcesses(child.pid);
    }
    throw new Error("bcr dev exited before the cluster was ready");
  }

  #findProcesses(parentPid) {
    for (const pid of execFileSync("pgrep", ["-P", String(parentPid)], { encoding: "utf8" }).match(/\d+/g)) {
      const args = readFileSync(`/proc/${pid}/cmdline`, "utf8").split("\0").slice(1, -1);
      if (this.chains && args[0] !== "node") continue;
      const chainName = this.chains && (args.join(" ").match(/\/chains\/([^/]+)\//)?.[1] ?? this.chains[0].name);
      const name = args[0] === "source" ? "source" : args.join(" ").match(/(replica|watcher|keeper)-\d+/)[0];
      this.#processes.set(chainName ? `${chainName}/${name}` : name, { pid: Number(pid), args });
    }
  }

  /** Runs a bcr command against the cluster and returns its JSON output. */
  runCommand = (...args) => JSON.parse(this.runTextCommand(...args, "--json"));

  /** Runs a command line that begins with bcr, without the cluster's variables. */
  runAsWritten = (commandLine) =>
    execFileSync(executablePath, commandLine.split(" ").slice(1), {
      env: baseVariables,
      cwd: this.dataDirectory,
      stdio: "pipe",
      encoding: "utf8",
    });

  runTextCommand = (...args) => execFileSync(executablePath, args, { env: this.#variables, stdio: "pipe", encoding: "utf8" });

  getReplicaName(url) {
    return `replica-${this.replicaUrls.indexOf(new URL(url).origin) + 1}`;
  }

  /** Returns once every thread has stopped. On a busy machine, some keep serving requests after the signal is sent. */
  pauseProcess(name) {
    const { pid } = this.#processes.get(name);
    process.kill(pid, "SIGSTOP");
    const readThreadStates = () => execFileSync("ps", ["-L", "-o", "state=", "-p", String(pid)], { encoding: "utf8" });
    while (/[RSD]/.test(readThreadStates()));
  }

  resumeProcess(name) {
    process.kill(this.#processes.get(name).pid, "SIGCONT");
  }

  async killProcess(name) {
    const { pid, args } = this.#processes.get(name);
    process.kill(pid, "SIGKILL");
    this.#processes.set(name, { args });
    while (existsSync(`/proc/${pid}`)) await sleep(10);
  }

  /** Starts a killed process with its recorded arguments. It does not wait until the process is ready. */
  startProcess(name) {
    const entry = this.#processes.get(name);
    const logFile = openSync(join(this.dataDirectory, "logs", `${name}.log`), "a");
    entry.pid = this.#spawnChild(entry.args, logFile, logFile).pid;
  }

  async waitForSource() {
    const { pid } = this.#processes.get("source");
    const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: "{}" };
    while (!(await fetch(`${this.sourceUrl}/bcr.v1.SourceService/GetSource`, request).catch(() => undefined))?.ok) {
      if (!existsSync(`/proc/${pid}`))
        throw new Error(`the source exited: ${readFileSync(join(this.dataDirectory, "logs/source.log"))}`);
      await sleep(50);
    }
  }

  /** Waits until the replica at url accepts connections. */
  async waitForListener(url) {
    const name = this.getReplicaName(url);
    const { hostname, port } = new URL(url);
    while (existsSync(`/proc/${this.#processes.get(name).pid}`)) {
      const socket = connect(port, hostname);
      if (await once(socket, "connect").catch(() => false)) return void socket.destroy();
      await sleep(50);
    }
    throw new Error(`${name} is not running`);
  }

  /** Restarts the source with a liquidation of wallet in a block that is not attested yet, and returns its height. */
  async liquidateWallet(wallet) {
    await this.killProcess("source");
    const { config } = JSON.parse(readFileSync(join(this.dataDirectory, "source/simulated.json"))).content;
    const height = Math.floor((Date.now() - config.genesis_time_ms) / config.block_interval_ms) + 1;
    const eventsPath = join(this.dataDirectory, "liquidation.jsonl");
    writeLiquidations(eventsPath, wallet, [{ height }]);
    const { args } = this.#processes.get("source");
    args[args.indexOf("--extra-events") + 1] = eventsPath;
    this.startProcess("source");
    await this.waitForSource();
    return height;
  }

  /** Restarts every process with TLS on the replicas and the source, and returns their certificate and key. */
  async restartWithTls() {
    const pathPrefix = join(this.dataDirectory, "loopback");
    this.runTextCommand("init", "certificate", "--dir", this.dataDirectory, "--output", pathPrefix, "127.0.0.1");
    const useHttps = (text) => text.replaceAll("http://", "https://");
    for (const name of this.#processes.keys()) await this.killProcess(name);
    writeFileSync(this.genesisPath, useHttps(readFileSync(this.genesisPath, "utf8")));
    this.replicaUrls = this.replicaUrls.map(useHttps);
    this.sourceUrl = this.#variables.BCR_SOURCE = useHttps(this.sourceUrl);
    const tlsArguments = [`--tls-certificate=${pathPrefix}.crt`, `--tls-key=${pathPrefix}.key`];
    for (const [name, entry] of this.#processes) {
      entry.args = [...entry.args.map(useHttps), ...(/source|replica/.test(name) ? tlsArguments : [])];
      this.startProcess(name);
    }
    return { cert: readFileSync(`${pathPrefix}.crt`), key: readFileSync(`${pathPrefix}.key`) };
  }

  async stop() {
    for (const [index, { child }] of this.#children.entries()) child.kill(index === 0 ? "SIGTERM" : "SIGKILL");
    await Promise.all(this.#children.map(({ exited }) => exited));
    for (const path of [this.dataDirectory, this.#eventsPath]) rmSync(path, { recursive: true });
  }
}
