// The sentences that explain verdicts, claims and errors to a borrower.
import {
  type Claim,
  ClaimStatus,
  decodeAmounts,
  type Event,
  EventMark,
  formatEventAmount,
  getEventMark,
  getEventName,
  Reason,
  RegistryError,
  type Scope,
  type SealedClaim,
  type SubmitClaimResponse,
  type Verdict,
  VerdictKind,
  VerdictReason,
} from "@wuyan-lending/bcr";
import { BaseError, UserRejectedRequestError } from "viem";

export interface Summary {
  title: string;
  detail: string;
  className: "success" | "warning" | "failure";
}

export const missingSeriesWarning =
  "CLEAN will not stay current: no series covers new blocks under this policy. Ask your lender before you sign.";

export const noClaimNeededText = "No new claim is needed now: the history is covered, or your open claim must settle first.";

/** Each says whether a claim was submitted, and what to do. */
export const submissionTexts = {
  sending: "Submitting your signed claim. It is saved in this browser, so it is safe to reload.",
  retrying:
    "The service is unavailable, so your signed claim is not confirmed yet. This page keeps trying, and it is safe to reload. Do not sign again.",
  stored: "Your signed claim is saved in this browser, but is not confirmed. Reload to resend it; it locks at most one bond.",
  dropped: "This claim was not submitted, and locked no bond. To try again, sign it again.",
  remainderDropped: "The remaining claims were not submitted, and locked no bond. To try again, sign them again.",
  gone: "The claim that you signed earlier is no longer waiting. If it is not listed under its wallet, it locked no bond: it expired, the registry was unfrozen, or its history was claimed in the meantime.",
  discarded: "This page will not send it again. If an earlier attempt reached the registry, it is listed under its wallet.",
  blocking:
    "is not confirmed, so nothing was submitted. Reload to send it, or try again once it has expired, about 10 minutes after signing.",
  claimedElsewhere: "This history was claimed in the meantime, so no second bond was locked.",
  resent: "The claim that you signed earlier was submitted, so no second bond was locked.",
};

const secondsByUnit = { d: 86_400, h: 3600, min: 60, s: 1 };

export function formatNumber(value: bigint | number = 0): string {
  return value.toLocaleString("en-US");
}

export function formatAmount(amount: bigint | undefined, unit = amount === 1n ? "unit" : "units"): string {
  return `${formatNumber(amount)} ${unit}`;
}

export function formatDate(timestamp = 0n): string {
  return new Date(Number(timestamp) * 1000).toLocaleDateString("en-US", { dateStyle: "medium" });
}

export function formatDuration(durationMs: bigint): string {
  let seconds = Math.max(Math.ceil(Number(durationMs) / 1000), 1);
  const components = [];
  for (const [unit, unitSeconds] of Object.entries(secondsByUnit)) {
    if (seconds >= unitSeconds) components.push(`${Math.floor(seconds / unitSeconds)} ${unit}`);
    seconds %= unitSeconds;
  }
  return components.slice(0, 2).join(" ");
}

export function formatRange(scope?: Scope): string {
  return `${formatNumber(scope?.fromHeight)} to ${formatNumber(scope?.throughHeight)}`;
}

/** Returns the subject of a sentence about claim. */
export function describeStoredClaim({ scope, bond, windowMs }: Claim, unit?: string): string {
  return `The claim that you signed earlier (wallet ${scope?.subject}, bond ${formatAmount(bond, unit)}, window ${formatDuration(windowMs)})`;
}

export function describeSeal({ sequence }: SubmitClaimResponse, { bond }: Claim, unit?: string): string {
  return `Claim ${sequence} was submitted, and locked ${formatAmount(bond, unit)}.`;
}

const markSuffixes: Record<EventMark, string> = {
  [EventMark.UNSPECIFIED]: "",
  [EventMark.THIRD_PARTY_PAYMENT]: " (paid by a liquidator or another account)",
  [EventMark.SELF_LIQUIDATION]: " (closed by the borrower)",
};

export function describeEvent(event?: Event): string {
  if (!event) return "an event";
  const name = getEventName(event) ?? `event ${event.topics[0]?.slice(0, 10)}… of ${event.contract}`;
  const amounts = decodeAmounts(event).map(formatEventAmount).join(", ");
  return `${name} in block ${formatNumber(event.position?.height)}${markSuffixes[getEventMark(event)]}${amounts && `: ${amounts}`}`;
}

const verdictDetails: Partial<Record<VerdictReason, string>> = {
  [VerdictReason.HISTORY_OPEN]: "The history is claimed. Lenders can rely on it once the claim is final.",
  [VerdictReason.TAIL_UNSWEPT]: "The watchers have not checked the latest blocks yet. You need to do nothing.",
  [VerdictReason.TAIL_UNCLAIMED]:
    "Recent blocks have no claim under this policy. You can claim them once your history is final, but only the registry's operator can keep them covered.",
  [VerdictReason.LOOKBACK_PRECEDES_SOURCE]:
    "The policy's lookback starts before the registry's first block, so no claim can meet it.",
  [VerdictReason.FROZEN]:
    "The registry is frozen until its operator resolves conflicting chain data. Open claims wait until then.",
};

export function summarizeVerdict(
  { kind, reason, event, sweptHeight, sweptTimestamp, finalHeight, lookbackHeight }: Verdict,
  policyName: string,
  hasOpenClaim: boolean,
): Summary {
  if (kind === VerdictKind.CLEAN) {
    const age = formatDuration(BigInt(Date.now()) - sweptTimestamp * 1000n);
    const start = lookbackHeight ? ` from block ${formatNumber(lookbackHeight)}` : "";
    const detail = `Lenders see no event of this policy${start} through block ${formatNumber(sweptHeight ?? finalHeight)}, which is ${age} old.`;
    return { title: "CLEAN", detail, className: "success" };
  }
  if (kind === VerdictKind.EVENTS_FOUND) {
    const className = policyName === "borrows" || policyName === "repayments" ? "success" : "failure";
    return { title: "EVENTS FOUND", detail: `Lenders see ${describeEvent(event)}.`, className };
  }
  if (reason === VerdictReason.HISTORY_UNCLAIMED) {
    const nextStep = hasOpenClaim ? "Your open claim does not change that." : "Submit one below.";
    const detail = `Part of this wallet's history has no claim with the policy, bond and window of the form. ${nextStep}`;
    return { title: VerdictKind[kind], detail, className: "warning" };
  }
  const detail = verdictDetails[reason] ?? "The registry is behind the chain. Only its operator can fix that.";
  return { title: VerdictKind[kind], detail, className: "warning" };
}

export function summarizeClaim(sealed: SealedClaim, isFrozen: boolean, unit?: string): Summary {
  const bond = `Your bond of ${formatAmount(sealed.claim?.bond, unit)}`;
  if (sealed.status === ClaimStatus.OPEN) {
    return { title: "PENDING", detail: `${describeWait(sealed, isFrozen)} ${bond} is locked.`, className: "warning" };
  }
  if (sealed.status === ClaimStatus.REFUTED) {
    const detail = `${bond} was lost: the claim omitted ${describeEvent(sealed.settlement?.omission?.event)}.`;
    return { title: "REFUTED", detail, className: "failure" };
  }
  if (sealed.hasLateEvidence) {
    const detail = `${bond} came back, but the claim no longer counts: it omitted ${describeEvent(sealed.lateEvidence?.event)}.`;
    return { title: "DISPROVED", detail, className: "failure" };
  }
  if (sealed.status === ClaimStatus.VOID) {
    return {
      title: "VOID",
      detail: `${bond} came back. The operator revoked the claim's chain data, so claim again.`,
      className: "warning",
    };
  }
  return { title: "FINAL", detail: `${bond} came back.`, className: "success" };
}

function describeWait({ awaitingSweep, laggingWatchers, remainingWindowMs }: SealedClaim, isFrozen: boolean): string {
  if (isFrozen) return "Waiting for the operator to unfreeze the registry.";
  if (awaitingSweep) return `The window has ended. Waiting for watchers to check the claim (${laggingWatchers.length} behind).`;
  return `${formatDuration(remainingWindowMs)} left in the challenge window.`;
}

export function describeError(error: unknown): string {
  if (error instanceof UserRejectedRequestError) return "You declined the request in your wallet.";
  if (error instanceof BaseError) return `The wallet failed: ${error.details || error.shortMessage}`;
  if (!(error instanceof RegistryError)) return error instanceof Error ? error.message : String(error);
  if (error.cause instanceof RegistryError && !error.cause.retryable && error.cause.reason !== Reason.INTERNAL)
    return describeError(error.cause);
  if (error.reason === Reason.SUPERSEDED) return "Your account made another claim about this wallet in the meantime.";
  if (error.reason === Reason.OUTCOME_UNKNOWN) return `The service gave no answer. (${error.message})`;
  if (error.reason === Reason.EXPIRED) return "The request expired before it reached the registry.";
  return error.retryable ? `The service is unavailable. (${error.message})` : `Refused: ${error.message}.`;
}
