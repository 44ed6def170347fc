import { RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { type Verdict, VerdictKind } from "./generated/bcr/v1/verdict_pb.js";

const pollIntervalMs = 1000;
const maxClockSkewMs = 60_000;

/** A Verdict or a CombinedVerdict. The timestamp of the latter is that of its oldest part. */
type DatedVerdict = Pick<Verdict, "kind" | "sweptTimestamp">;

/**
 * Repeats fetchVerdict while its verdict is CLEAN but has no block after time, and returns the last result. A chain takes
 * 15 to 30 minutes to finalize a block, so this waits about that long for the present. Abort it through fetchVerdict.
 */
export async function waitUntilCovered<Result extends DatedVerdict | { verdict: DatedVerdict }>(
  time: Date,
  fetchVerdict: () => Promise<Result>,
): Promise<Result> {
  if (!(time.getTime() <= Date.now() + maxClockSkewMs)) {
    throw new RegistryError(Reason.INVALID_ARGUMENT, `time is ${time}; expected the present or the past`);
  }
  for (;;) {
    const result = await fetchVerdict();
    const { kind, sweptTimestamp } = ("verdict" in result ? result.verdict : result) as DatedVerdict;
    if (kind !== VerdictKind.CLEAN || Number(sweptTimestamp) * 1000 > time.getTime()) return result;
    await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
  }
}
