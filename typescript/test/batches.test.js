import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { readInBatches } from "../dist/client.js";
import { Reason, RegistryError } from "../dist/index.js";
import { installSimulatedTime } from "./simulated-time.js";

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

for (const [walletsPerMs, expectedPeakCount] of [
  [2, 2000],
  [1000, 40_000],
]) {
  test(`a link for ${walletsPerMs} wallets a millisecond carries ${expectedPeakCount} at once`, async (context) => {
    installSimulatedTime(context);
    const book = Array.from({ length: 200_000 }, (_, index) => String(index));
    let [inFlightCount, peakCount] = [0, 0];
    const readBatch = async (batch) => {
      inFlightCount += batch.length;
      peakCount = Math.max(peakCount, inFlightCount);
      await sleep(inFlightCount / walletsPerMs);
      inFlightCount -= batch.length;
      return batch;
    };
    assert.deepEqual(await readInBatches(book, readBatch, 10_000), book);
    assert.equal(peakCount, expectedPeakCount);
  });
}
