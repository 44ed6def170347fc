// Compiles, deploys and calls ExampleLoan and ExampleCombinedLoan. Requirements and certificates are protobuf JSON, in either naming style.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import solc from "solc";
import { createTestClient, http, parseEther, publicActions, walletActions, zeroHash } from "viem";
import { foundry } from "viem/chains";

const { resolve } = createRequire(import.meta.url);
const verdictKinds = ["UNSPECIFIED", "CLEAN", "EVENTS_FOUND", "PENDING", "UNKNOWN"].map((name) => `VERDICT_KIND_${name}`);

/** Returns the ABI and bytecode of each contract, by name. A compiler warning about this directory is an error. */
function compileContracts() {
  const readSource = (path) => readFileSync(resolve(path.startsWith("@") ? path : `./${path}`), "utf8");
  const paths = ["ExampleLoan.sol", "ExampleCombinedLoan.sol", "ChainVerifier.sol"];
  const input = {
    language: "Solidity",
    sources: Object.fromEntries(paths.map((path) => [path, { content: readSource(path) }])),
    settings: {
      viaIR: true,
      evmVersion: "cancun",
      optimizer: { enabled: true, runs: 10_000 },
      outputSelection: Object.fromEntries(paths.map((path) => [path, { "*": ["abi", "evm.bytecode.object"] }])),
    },
  };
  const output = JSON.parse(solc.compile(JSON.stringify(input), { import: (path) => ({ contents: readSource(path) }) }));
  const errors = output.errors?.filter((error) => error.severity === "error" || !error.sourceLocation?.file.startsWith("@"));
  if (errors?.length) throw new Error(errors.map((error) => error.formattedMessage).join("\n"));
  const contracts = paths.flatMap((path) => Object.entries(output.contracts[path]));
  return Object.fromEntries(contracts.map(([name, { abi, evm }]) => [name, { abi, bytecode: `0x${evm.bytecode.object}` }]));
}

const { ExampleLoan, ExampleCombinedLoan, ChainVerifier } = compileContracts();
// A call of the combined loan reverts with the errors of its chains.
ExampleCombinedLoan.abi.push(...ChainVerifier.abi.filter(({ type }) => type === "error"));

/** Starts anvil on a free loopback port. The account of `client` is funded. */
export async function startEvm(...anvilFlags) {
  const architecture = process.arch === "x64" ? "amd64" : process.arch;
  const executable = resolve(`@foundry-rs/anvil-${process.platform}-${architecture}/bin/anvil`);
  const anvil = spawn(executable, ["--port=0", "--auto-impersonate", ...anvilFlags], { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(anvil, "exit");
  const stop = async () => {
    anvil.kill();
    await exited;
  };
  process.on("exit", stop);
  let account, address;
  for await (const line of createInterface(anvil.stdout)) {
    account ??= line.match(/^\(0\) (0x\w{40}) /)?.[1];
    address = line.match(/^Listening on (\S+)/)?.[1];
    if (address) break;
  }
  if (!address) throw new Error("anvil exited before it listened");
  anvil.stdout.resume();
  const transport = http(`http://${address}`);
  const client = createTestClient({ mode: "anvil", chain: foundry, account, transport, pollingInterval: 20 });
  return { client: client.extend(publicActions).extend(walletActions), stop };
}

/** Converts protobuf JSON to a value of an ABI parameter. An absent field is zero. A combined message stands for its parts. */
function convertArgument(parameter, value) {
  if (parameter.type === "tuple[]") {
    return (value.parts ?? value).map((element) => convertArgument({ ...parameter, type: "tuple" }, element));
  }
  if (parameter.type === "tuple") {
    const readField = (name) => value?.[name] ?? value?.[name.replace(/[A-Z]/g, "_$&").toLowerCase()];
    return Object.fromEntries(parameter.components.map((field) => [field.name, convertArgument(field, readField(field.name))]));
  }
  if (parameter.type.startsWith("uint")) return BigInt(verdictKinds.includes(value) ? verdictKinds.indexOf(value) : (value ?? 0));
  return value || (parameter.type.endsWith("[]") ? [] : zeroHash);
}

function convertArguments(abi, functionName, values) {
  const { inputs } = abi.find((entry) => (entry.name ?? entry.type) === functionName);
  return inputs.map((parameter, index) => convertArgument(parameter, values[index]));
}

async function waitForSuccess(client, hash) {
  const receipt = await client.waitForTransactionReceipt({ hash });
  if (receipt.status !== "success") throw new Error(`transaction ${hash} reverted`);
  return receipt;
}

/**
 * Deploys ExampleLoan with `value` wei to lend, or ExampleCombinedLoan if `requirements` has several chains. `requirements` is the output
 * of `bcr certificate requirements`.
 */
export async function deployLoan(client, requirements, value = parseEther("10")) {
  const { abi, bytecode } = requirements.parts ? ExampleCombinedLoan : ExampleLoan;
  const hash = await client.deployContract({ abi, bytecode, value, args: convertArguments(abi, "constructor", [requirements]) });
  return { abi, address: (await waitForSuccess(client, hash)).contractAddress };
}

/** Calls a function of `loan` in a transaction, and returns its receipt. `options` go to viem's writeContract. */
export async function callLoan(client, loan, functionName, values, options = {}) {
  const call = { ...loan, functionName, args: convertArguments(loan.abi, functionName, values), ...options };
  await client.simulateContract(call); // It throws the contract's error, which a receipt lacks.
  return waitForSuccess(client, await client.writeContract(call));
}

/** Sends `loan` the successions of `certificate` that it has not applied. */
export async function applySuccessions(client, loan, certificate) {
  let currentSet = await client.readContract({ ...loan, functionName: "getSignerSet" });
  for (const succession of certificate.successions ?? []) {
    const nextSet = succession.next_set ?? succession.nextSet;
    if (BigInt(nextSet.sequence) <= BigInt(currentSet.sequence)) continue;
    await callLoan(client, loan, "applySuccession", [currentSet, nextSet, succession.signatures]);
    currentSet = nextSet;
  }
}

/** Returns the verifier of each chain of a combined loan, for callLoan. */
export async function listVerifiers(client, loan) {
  const addresses = await client.readContract({ ...loan, functionName: "getVerifiers" });
  return addresses.map((address) => ({ abi: ChainVerifier.abi, address }));
}

/** Returns the parts of a combined certificate in the order of the chains of `loan`, and sends each chain its successions. */
async function prepareParts(client, loan, certificate) {
  const [remaining, ordered] = [[...(certificate.parts ?? [certificate])], []];
  for (const verifier of await listVerifiers(client, loan)) {
    const registryId = await client.readContract({ ...verifier, functionName: "REGISTRY_ID" });
    const index = remaining.findIndex((part) => (part.registry_id ?? part.registryId) === registryId);
    if (index < 0) continue; // The contract refuses the certificate.
    await applySuccessions(client, verifier, remaining[index]);
    ordered.push(...remaining.splice(index, 1));
  }
  return [...ordered, ...remaining];
}

/** Takes a loan as `account`, a viem account or an address that can pay for gas, and returns the receipt. */
export async function borrow(client, loan, certificate, account) {
  if (loan.abi.some(({ name }) => name === "getVerifiers")) {
    return callLoan(client, loan, "borrow", [await prepareParts(client, loan, certificate)], { account });
  }
  await applySuccessions(client, loan, certificate);
  return callLoan(client, loan, "borrow", [certificate], { account });
}
