// Starts `bcr dev` and Chromium for the tests of one file. Both executables come from PATH.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { chromium } from "playwright-core";

/** Wallets that have liquidations in extra-events.jsonl. */
export const twiceLiquidatedWallet = `0x${"2".repeat(40)}`;
export const onceLiquidatedWallet = `0x${"3".repeat(40)}`;

const extraEventsPath = join(import.meta.dirname, "../../cmd/bcr/testdata/client/extra-events.jsonl");
const dataDirectory = mkdtempSync(join(tmpdir(), "bcr-web-"));
const cluster = spawn(
  "bcr",
  ["dev", "--data-dir", dataDirectory, "--base-port=0", "--extra-events", extraEventsPath, "--source-arg=--blocks=1000"],
  {
    stdio: ["ignore", "pipe", "inherit"],
  },
);
process.on("exit", () => cluster.kill());

async function readClusterVariables() {
  const variables = {};
  for await (const line of createInterface(cluster.stdout)) {
    const [, name, value] = line.match(/export (\w+)="?([^"]+)/) ?? [];
    if (name) variables[name] = value;
    if (line.includes("The cluster is ready")) return variables;
  }
  throw new Error("bcr dev exited before the cluster was ready");
}

const variables = await readClusterVariables();
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
});

after(async () => {
  cluster.kill();
  await Promise.all([once(cluster, "exit"), browser.close()]);
  rmSync(dataDirectory, { recursive: true });
});

export const sourceUrl = variables.BCR_SOURCE;
export const registryUrl = JSON.parse(readFileSync(variables.BCR_GENESIS)).replicas[0].client_url;

/** Runs a bcr command against the cluster and returns its JSON output. */
export function runCommand(...args) {
  return JSON.parse(execFileSync("bcr", [...args, "--json"], { env: { PATH: process.env.PATH, ...variables }, stdio: "pipe" }));
}

/** Opens a page whose uncaught exceptions fail the test. If BCR_SCREENSHOTS names a directory, its last state is saved there. */
export async function openPage(context, options = {}) {
  const page = await browser.newPage(options);
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  context.after(async () => {
    if (process.env.BCR_SCREENSHOTS) {
      await page.screenshot({
        path: join(process.env.BCR_SCREENSHOTS, `${context.name.replace(/\W+/g, "-")}.png`),
        fullPage: true,
      });
    }
    await page.close();
    if (errors.length > 0) throw new AggregateError(errors, "the page threw an exception");
  });
  return page;
}
