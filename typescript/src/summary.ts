// The arithmetic of a wallet's event counts, as in the Go package summary.
import { create } from "@bufbuild/protobuf";
import { RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import {
  type CombinedSummary,
  CombinedSummarySchema,
  EventKind,
  type EventTally,
  EventTallySchema,
  type SummaryPart,
} from "./generated/bcr/v1/summary_pb.js";

/** Limits the number of a wallet's counted events, of all kinds together. */
export interface Bounds {
  atLeast?: bigint;
  atMost?: bigint;
}

function getMinimum(values: bigint[]): bigint {
  return values.reduce((minimum, value) => (value < minimum ? value : minimum), values[0] ?? 0n);
}

/** Returns the sum of tallies, with kind. */
export function computeTotal(tallies: readonly EventTally[], kind = EventKind.UNSPECIFIED): EventTally {
  const firstTimestamp = getMinimum(tallies.filter(({ count }) => count > 0n).map((tally) => tally.firstTimestamp));
  const total = create(EventTallySchema, { kind, firstTimestamp });
  for (const { count, uncountedCount, lastTimestamp } of tallies) {
    total.count += count;
    total.uncountedCount += uncountedCount;
    if (lastTimestamp > total.lastTimestamp) total.lastTimestamp = lastTimestamp;
  }
  return total;
}

/** The result is not complete without a part. */
export function combineSummaryParts(parts: SummaryPart[]): CombinedSummary {
  const incomplete = parts.find(({ summary }) => !summary?.complete);
  const tallies = parts.flatMap(({ summary }) => summary?.tallies ?? []);
  const kinds = [...new Set(tallies.map(({ kind }) => kind))].sort((left, right) => left - right);
  const sumKind = (kind: EventKind) =>
    computeTotal(
      tallies.filter((tally) => tally.kind === kind),
      kind,
    );
  return create(CombinedSummarySchema, {
    wallet: parts[0]?.summary?.wallet,
    complete: parts.length > 0 && !incomplete,
    chain: incomplete?.chain,
    reason: incomplete?.summary?.reason,
    timestamp: getMinimum(parts.map(({ summary }) => summary?.timestamp ?? 0n)),
    tallies: kinds.map(sumKind),
    parts,
  });
}

/** Proven events can meet atLeast and exceed atMost, but only complete coverage shows the opposite. */
export function checkBounds(
  { complete, tallies }: Pick<CombinedSummary, "complete" | "tallies">,
  { atLeast, atMost }: Bounds,
): "MET" | "NOT_MET" | "UNKNOWN" {
  if (atLeast === undefined && atMost === undefined) {
    throw new RegistryError(Reason.INVALID_ARGUMENT, "bounds has neither atLeast nor atMost, so any count would meet it");
  }
  const { count } = computeTotal(tallies);
  const hasTooFew = atLeast !== undefined && count < atLeast;
  if ((atMost !== undefined && count > atMost) || (hasTooFew && complete)) return "NOT_MET";
  return complete || (atLeast !== undefined && atMost === undefined && !hasTooFew) ? "MET" : "UNKNOWN";
}
