import assert from "node:assert/strict";
import { test } from "node:test";
import { readInBatches } from "../dist/client.js";
import { Reason, RegistryError } from "../dist/index.js";

const wallets = Array.from({ length: 2500 }, (_, index) => String(index));

function newReader(maxWalletCount) {
  return async (batch) => {
    if (batch.length > maxWalletCount) throw new RegistryError(Reason.LIMIT_EXCEEDED, "send fewer wallets");
    return batch;
  };
}

test("a batch over the limit is halved, and the results keep their order", async () => {
  assert.deepEqual(await readInBatches(wallets, newReader(300)), wallets);
});

test("one wallet over the limit fails the call", async () => {
  await assert.rejects(readInBatches(wallets, newReader(0)), { reason: Reason.LIMIT_EXCEEDED });
});
