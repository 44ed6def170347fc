// Explains which claims and series count for a verdict. The registry alone decides the verdict.
/** @import { Filter, SealedClaim, Verdict } from "../messages.js" */
/** @import { Requirements } from "./requirements.js" */
import { listTerms } from "./catalog.js";
import { getClaimState } from "./claim.js";
import { formatInteger } from "./elements.js";

/**
 * @typedef {{ verdict: Verdict, requirements: Requirements, unfreezeEpoch: number }} Evaluation
 * @typedef {{ fromHeight: number, text: string, isPartial?: boolean }} Use Heights below fromHeight do not count.
 */

/** @param {string} reason @returns {Use} */
function createExclusion(reason) {
  return { fromHeight: Infinity, text: `No: ${reason}` };
}

/** @param {SealedClaim} sealed @param {Evaluation} evaluation @returns {Use} */
export function assessClaim(sealed, evaluation) {
  const state = getClaimState(sealed);
  if (state !== "OPEN" && state !== "FINAL") return createExclusion(state.toLowerCase());
  const use = assessRange({ ...sealed.claim, ...sealed.claim.scope }, evaluation);
  if (use.fromHeight === Infinity) return use;
  if (Number(sealed.checkpoint.attestorEpoch) < evaluation.unfreezeEpoch) {
    return { ...use, isPartial: true, text: `${use.text}, unless the operator revoked its blocks` };
  }
  return state === "OPEN" ? { ...use, text: `${use.text}, but not final yet` } : use;
}

/**
 * @param {{ filter: Filter, bond: string, windowMs: string, throughHeight?: string }} range A claim's or a series'.
 * @param {Evaluation} evaluation
 * @returns {Use}
 */
export function assessRange({ filter, bond, windowMs, throughHeight }, { verdict, requirements }) {
  if (verdict.frozen) return createExclusion("the registry is frozen");
  const claimedTerms = new Set(listTerms(filter));
  const requiredTerms = listTerms(requirements.policy.filter);
  const sharedCount = requiredTerms.filter((term) => claimedTerms.has(term)).length;
  if (sharedCount === 0) return createExclusion("another policy");
  if (Number(throughHeight) < Number(requirements.firstHeight)) return createExclusion("before your first block");
  if (Number(throughHeight) < Number(verdict.lookbackHeight)) return createExclusion("before your lookback");
  const isPartial = sharedCount < requiredTerms.length;
  const text = isPartial ? `For ${sharedCount} of ${requiredTerms.length} event types` : "Yes";
  const hasLowBond = BigInt(bond) < BigInt(requirements.minBond);
  if (!hasLowBond && Number(windowMs) >= requirements.minWindowMs) return { fromHeight: 0, text, isPartial };
  // The minimum bond and window do not apply to the tail.
  const shortfall = `${hasLowBond ? "bond" : "window"} below your minimum`;
  const hasTailGap = verdict.reason === "VERDICT_REASON_TAIL_UNCLAIMED";
  const historyEnd = Number(verdict.coverage?.throughHeight ?? (hasTailGap ? verdict.finalHeight : undefined) ?? Infinity);
  if (Number(throughHeight) <= historyEnd) return createExclusion(shortfall);
  return { fromHeight: historyEnd + 1, text: `${text}, only after block ${formatInteger(historyEnd)} (${shortfall})`, isPartial };
}

/** Returns the first block that counts. @param {Pick<Evaluation, "verdict" | "requirements">} evaluation */
export function getFirstHeight({ verdict, requirements }) {
  return Math.max(Number(requirements.firstHeight), Number(verdict.lookbackHeight) || 0);
}
