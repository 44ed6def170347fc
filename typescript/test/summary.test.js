import assert from "node:assert/strict";
import { test } from "node:test";
import { checkBounds, Reason } from "../dist/index.js";

const tallies = [{ kind: 1, count: 2n, uncountedCount: 5n, firstTimestamp: 10n, lastTimestamp: 20n }];

test("only a complete summary meets an upper bound or misses a lower one", () => {
  for (const [bounds, expectedIfComplete, expectedIfIncomplete] of [
    [{ atMost: 2n }, "MET", "UNKNOWN"],
    [{ atMost: 0n }, "NOT_MET", "NOT_MET"],
    [{ atLeast: 2n }, "MET", "MET"],
    [{ atLeast: 3n }, "NOT_MET", "UNKNOWN"],
    [{ atLeast: 1n, atMost: 2n }, "MET", "UNKNOWN"],
  ]) {
    assert.equal(checkBounds({ complete: true, tallies }, bounds), expectedIfComplete);
    assert.equal(checkBounds({ complete: false, tallies }, bounds), expectedIfIncomplete);
  }
});

test("a misspelled or undefined bound is an error", () => {
  for (const bounds of [{ at_most: 0n }, { atMost: undefined }]) {
    assert.throws(() => checkBounds({ complete: true, tallies }, bounds), { reason: Reason.INVALID_ARGUMENT });
  }
});
