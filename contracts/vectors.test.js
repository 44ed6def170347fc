import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { parseEther } from "viem";
import { borrow, callLoan, deployLoan, startEvm } from "./evm.js";

const vectors = JSON.parse(readFileSync(new URL("../certificate/testdata/vectors.json", import.meta.url)));
const findVector = (name) => vectors.find((vector) => vector.name === name);
const { client, stop } = await startEvm("--timestamp=1");
after(stop);
await client.setBlockTimestampInterval({ interval: 0 });

/** Deploys a loan on a chain whose clock stays at now_timestamp until the test ends. */
async function deployForTest(context, requirements) {
  const id = await client.snapshot();
  context.after(() => client.revert({ id }));
  await client.setBalance({ address: requirements.wallet, value: parseEther("1") });
  await client.setNextBlockTimestamp({ timestamp: BigInt(requirements.now_timestamp) });
  return deployLoan(client, requirements);
}

for (const { name, error, requirements, certificate } of vectors) {
  test(`vector: ${name}`, async (context) => {
    const loan = await deployForTest(context, requirements);
    const result = borrow(client, loan, certificate, requirements.wallet);
    const expected = ["WrongRegistry", "WrongPolicy"].includes(error) ? "InvalidSignatures" : error;
    await (error ? assert.rejects(result, new RegExp(`Error: ${expected}\\(\\)`)) : result);
    assert.equal(await client.getBalance(loan), parseEther(error ? "10" : "9"));
  });
}

for (const name of ["valid wallet", "valid book of two million wallets"]) {
  test(`a transaction verifies a ${name} within 80,000 gas`, async (context) => {
    const { requirements, certificate } = findVector(name);
    const loan = await deployForTest(context, requirements);
    const { gasUsed } = await callLoan(client, loan, "checkCertificate", [certificate, requirements.wallet]);
    const receipt = await borrow(client, loan, certificate, requirements.wallet);
    context.diagnostic(`${gasUsed} gas to verify, ${receipt.gasUsed} to verify and lend`);
    assert.ok(gasUsed <= 80_000n, `${gasUsed} gas`);
  });
}

test("a wallet has one loan at a time", async (context) => {
  const { requirements, certificate } = findVector("valid wallet");
  const loan = await deployForTest(context, requirements);
  const account = requirements.wallet;
  await borrow(client, loan, certificate, account);
  await assert.rejects(borrow(client, loan, certificate, account), /LoanOutstanding/);
  await assert.rejects(callLoan(client, loan, "repay", [], { account, value: 1n }), /WrongRepayment/);
  await callLoan(client, loan, "repay", [], { account, value: parseEther("1") });
  await borrow(client, loan, certificate, account);
});

test("only the owner changes the signers and the minimum epochs", async (context) => {
  const { requirements, certificate } = findVector("forged signer set");
  const loan = await deployForTest(context, requirements);
  const account = requirements.wallet;
  await assert.rejects(callLoan(client, loan, "resetSigners", [certificate.signer_set], { account }), /OwnableUnauthorized/);
  await assert.rejects(callLoan(client, loan, "setMinEpochs", [0, 0], { account }), /OwnableUnauthorized/);
  await callLoan(client, loan, "resetSigners", [certificate.signer_set]);
  await assert.rejects(borrow(client, loan, findVector("valid wallet").certificate, account), /UntrustedSignerSet/);
  await borrow(client, loan, certificate, account);
  await callLoan(client, loan, "setMinEpochs", [3, 3]);
  await assert.rejects(borrow(client, loan, certificate, account), /OldEpoch/);
});
