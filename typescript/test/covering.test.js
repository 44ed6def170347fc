import assert from "node:assert/strict";
import { test } from "node:test";
import { Reason, VerdictKind, waitUntilCovered } from "@wuyan-lending/bcr";

const applicationTimestamp = 1_700_000_000n;
const applicationTime = new Date(Number(applicationTimestamp) * 1000);
const earlierVerdict = { kind: VerdictKind.CLEAN, sweptTimestamp: applicationTimestamp };

for (const [name, laterVerdict] of [
  ["a later block", { kind: VerdictKind.CLEAN, sweptTimestamp: applicationTimestamp + 1n }],
  ["a liquidation that was not yet final", { kind: VerdictKind.EVENTS_FOUND, sweptTimestamp: 0n }],
]) {
  test(`waitUntilCovered skips an earlier CLEAN, and returns ${name}`, async () => {
    const verdicts = [earlierVerdict, laterVerdict];
    assert.equal(await waitUntilCovered(applicationTime, async () => verdicts.shift()), laterVerdict);
  });
}

test("waitUntilCovered refuses a time in the future", async () => {
  const waiting = waitUntilCovered(new Date(Date.now() + 3_600_000), async () => earlierVerdict);
  await assert.rejects(waiting, { reason: Reason.INVALID_ARGUMENT });
});
