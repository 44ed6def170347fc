// Decides how many of a wallet's gaps one claim spans.
import type { Members } from "./members.js";

export interface Range {
  fromHeight: bigint;
  throughHeight: bigint;
}

export interface Gap extends Range {
  /** The gap is not worth a bond of its own, so only the claim of an earlier gap may include it. */
  isOptional?: boolean;
}

/** Returns the parts of gaps within bounds. */
export function clipGaps(gaps: Gap[], bounds: Range): Gap[] {
  return gaps
    .map(({ fromHeight, throughHeight, isOptional }) => ({
      fromHeight: fromHeight > bounds.fromHeight ? fromHeight : bounds.fromHeight,
      throughHeight: throughHeight < bounds.throughHeight ? throughHeight : bounds.throughHeight,
      isOptional,
    }))
    .filter(({ fromHeight, throughHeight }) => fromHeight <= throughHeight);
}

/**
 * Returns the end of the gap at which a claim with members should end: the one that saves most against a claim for each gap.
 * The members between gaps raise the minimum bond, so that need not be the last. gaps lie within the claim.
 */
export function selectThroughHeight(gaps: Gap[], members: Members, getBond: (packedSize: number) => bigint): bigint {
  const heights = members.events.map(({ position }) => position?.height ?? 0n);
  // The estimate is exact for all members, and a claim that ends earlier is prepared and selected again.
  const estimateBond = (fromHeight: bigint, throughHeight: bigint) => {
    const memberCount = heights.filter((height) => fromHeight <= height && height <= throughHeight).length;
    return getBond((members.packedSize * memberCount) / Math.max(heights.length, 1));
  };
  let selected = { throughHeight: gaps[0].throughHeight, saving: 0n };
  let separateBonds = 0n;
  for (const { fromHeight, throughHeight, isOptional } of gaps) {
    if (!isOptional) separateBonds += estimateBond(fromHeight, throughHeight);
    const saving = separateBonds - estimateBond(gaps[0].fromHeight, throughHeight);
    if (saving >= selected.saving) selected = { throughHeight, saving };
  }
  return selected.throughHeight;
}
