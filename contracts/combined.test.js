import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { parseEther } from "viem";
import { borrow, callLoan, deployLoan, listVerifiers, startEvm } from "./evm.js";

const vectors = JSON.parse(readFileSync(new URL("../certificate/testdata/combined-vectors.json", import.meta.url)));
const valid = vectors.find(({ name }) => name === "valid");
const { wallet, now_timestamp: nowTimestamp } = valid.requirements[0];
const { client, stop } = await startEvm("--timestamp=1");
after(stop);
await client.setBlockTimestampInterval({ interval: 0 });

/** Deploys a loan on a chain whose clock stays at nowTimestamp until the test ends. */
async function deployForTest(context, parts) {
  const id = await client.snapshot();
  context.after(() => client.revert({ id }));
  await client.setBalance({ address: wallet, value: parseEther("1") });
  await client.setNextBlockTimestamp({ timestamp: BigInt(nowTimestamp) });
  return deployLoan(client, { parts });
}

for (const { name, error, requirements, certificate } of vectors) {
  test(`combined vector: ${name}`, async (context) => {
    const loan = await deployForTest(context, requirements);
    const result = borrow(client, loan, certificate, wallet);
    // The digest has the contract's own registry and policy, so a part with others fails as a forgery.
    const isForgery = error === "WrongPolicy" || (error === "WrongChains" && certificate.parts.length === requirements.length);
    await (error ? assert.rejects(result, new RegExp(`Error: ${isForgery ? "InvalidSignatures" : error}\\(\\)`)) : result);
    assert.equal(await client.getBalance(loan), parseEther(error ? "10" : "9"));
  });
}

test("a transaction verifies two chains within 130,000 gas", async (context) => {
  const loan = await deployForTest(context, valid.requirements);
  const { gasUsed } = await callLoan(client, loan, "checkCertificate", [valid.certificate, wallet]);
  context.diagnostic(`${gasUsed} gas`);
  assert.ok(gasUsed <= 130_000n, `${gasUsed} gas`);
});

for (const [name, parts] of Object.entries({
  "no chain": [],
  "a repeated chain": [valid.requirements[0], valid.requirements[0]],
})) {
  test(`a loan with ${name} cannot be deployed`, (context) => assert.rejects(deployForTest(context, parts), /revert/));
}

test("only the deployer changes a chain's minimum epochs", async (context) => {
  const loan = await deployForTest(context, valid.requirements);
  const [, verifier] = await listVerifiers(client, loan);
  await assert.rejects(callLoan(client, verifier, "setMinEpochs", [0, 0], { account: wallet }), /OwnableUnauthorized/);
  await callLoan(client, verifier, "setMinEpochs", [3, 3]);
  await assert.rejects(borrow(client, loan, valid.certificate, wallet), /OldEpoch/);
});
