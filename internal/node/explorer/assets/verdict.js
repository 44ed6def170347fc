/** @import { Verdict } from "../messages.js" */
/** @import { Evaluation } from "./coverage.js" */
import { activityNames, formatAmounts, getBlockUrl, nameEvent, nameFilter } from "./catalog.js";
import { getFirstHeight } from "./coverage.js";
import {
  createBadge,
  createCode,
  createElement,
  createFields,
  createList,
  createNote,
  createSection,
  formatDuration,
  formatHeights,
  formatInteger,
  formatTimestamp,
} from "./elements.js";
import { listReplicaLinks } from "./replicas.js";

const operatorStep = "Do not treat the wallet as clean. Ask the registry's operator";
const unconfirmedStep = "Wait. If this lasts, tell the registry's operator.";

/** The meaning and the next step for each reason of a pending or unknown verdict. @type {Record<string, string[]>} */
const explanations = {
  FROZEN: ["The registry received conflicting blocks, so no claim counts.", `${operatorStep} to replace the attestors.`],
  AWAITING_CHECKPOINT: ["The registry is waiting for a new block from its source.", `${operatorStep} to check the source.`],
  HEAD_UNCONFIRMED: ["This replica cannot confirm that it has the latest block.", unconfirmedStep],
  SOURCE_UNCONFIRMED: [
    "The attestors have not confirmed the latest block to this replica in the last 30 seconds.",
    unconfirmedStep,
  ],
  HEAD_IN_FUTURE: ["The registry's latest block is dated in the future, by this device's clock.", "Check the clock."],
  HEAD_TOO_OLD: [
    "The registry's latest block is over an hour old, by this device's clock.",
    `${operatorStep} to check the source.`,
  ],
  LOOKBACK_PRECEDES_SOURCE: [
    "Your lookback starts before the first block that the registry knows.",
    "Shorten it, or set it to 0.",
  ],
  HISTORY_UNCLAIMED: [
    "Part of this wallet's history has no claim that meets your requirements. It may or may not be clean.",
    "Ask the borrower to claim the missing blocks under this policy, with your minimum bond and window, or the operator for a series from block 0, which covers every wallet.",
  ],
  TAIL_UNCLAIMED: [
    "The older history is claimed, but recent blocks are not, so a recent event could be missing.",
    `${operatorStep} for a series and a running keeper under this policy.`,
  ],
  HISTORY_OPEN: [
    "The history is claimed to be clean, but a claim can still be challenged.",
    "Wait until the open claims below are final. This page updates itself.",
  ],
  TAIL_UNSWEPT: [
    "The latest blocks are claimed, but the watchers have not checked them yet.",
    "Wait a few seconds. If this lasts, ask the registry's operator to check the watchers.",
  ],
};

/** Returns the meaning of a verdict and the lender's next step. @param {Evaluation} evaluation */
function explainVerdict({ verdict, requirements }) {
  const eventName = activityNames[requirements.policy.name] ?? "liquidation";
  if (verdict.kind === "VERDICT_KIND_CLEAN") {
    const end = `block ${formatInteger(verdict.sweptHeight)} (${formatTimestamp(verdict.sweptTimestamp)})`;
    return [
      `This wallet had no ${eventName} in the policy's protocols from block ${formatInteger(verdict.coverage?.fromHeight)} through ${end}.`,
      "Check that the applicant controls the wallet and has used it: an unused address is clean too.",
    ];
  }
  if (verdict.event) {
    return [
      `This wallet has at least one proven ${eventName}${requirements.lookbackMs ? " within your lookback." : ". No later claim can undo that."}`,
      "Review the proof and apply your lending rules.",
    ];
  }
  return explanations[verdict.reason.replace("VERDICT_REASON_", "")];
}

/** @param {Verdict["gaps"][number]} gap */
function describeGap({ ranges, terms }) {
  const suffix = terms ? ` for ${terms.clauses.length > 0 ? nameFilter(terms) : "some event types"}` : "";
  return ranges.map(formatHeights).join("; ") + suffix;
}

/** @param {{ bondsReturned: boolean }} coverage */
function describeBonds({ bondsReturned }) {
  return `${bondsReturned ? "Already returned" : "Locked only for the claims that are still open"}. A bond is not collateral.`;
}

/** @param {string | undefined} timestamp @param {number} nowTimestamp */
function describeAge(timestamp, nowTimestamp) {
  return timestamp ? `${formatDuration(Math.max(0, nowTimestamp - Number(timestamp)) * 1000)} old` : "of unknown age";
}

/** Shows the commands that ask the same question. @param {Evaluation} evaluation @param {string} [chainName] Set if there are several chains. */
export function renderCommands({ verdict, requirements }, chainName) {
  const { policy, minBond, minWindowMs, maxAgeMs, lookbackMs, firstHeight } = requirements;
  const lookbackFlag = lookbackMs
    ? ` --lookback ${lookbackMs % 86_400_000 ? `${lookbackMs / 1000}s` : `${lookbackMs / 86_400_000}d`}`
    : "";
  const sharedFlags = `--wallet ${verdict.wallet} --policy ${policy.name} --min-bond ${minBond} --min-window ${minWindowMs / 1000}s${lookbackFlag}`;
  const flags = `--registry ${location.origin} ${sharedFlags} --first-height ${firstHeight}`;
  const verdictFlags = chainName ? `--genesis chains.json ${sharedFlags}` : flags;
  const certify = `bcr verdict ${verdictFlags} --max-age ${maxAgeMs / 1000}s --covers now --certificate certificate.json`;
  return createSection(
    "Commands",
    createNote(
      "A verdict says nothing about blocks after its last one, and a chain takes 15 to 30 minutes to finalize a block. " +
        "This command waits for a verdict that covers the present, and stores it as a signed certificate:",
    ),
    createCode(certify),
    chainName
      ? createNote(
          `It covers every chain, each ${lookbackMs ? "within your lookback" : "from block 0"}. Get chains.json from the operator, or from ${location.origin}/chains.json.`,
        )
      : "",
    ...(verdict.event ? [createNote("This one lists the wallet's events:"), createCode(`bcr history ${flags}`)] : []),
    location.protocol === "https:" ? createNote("Add --genesis FILE if the registry has its own certificate authority.") : "",
  );
}

/**
 * @param {Evaluation} evaluation
 * @param {{ nowTimestamp: number, eventTimestamp?: string, proofLink?: HTMLElement, warnings: HTMLElement[], chainName?: string }} details
 */
export function renderVerdict(evaluation, { nowTimestamp, eventTimestamp, proofLink, warnings, chainName }) {
  const { kind, wallet, event, coverage, gaps, gapsTruncated, chainId, sweptHeight, sweptTimestamp } = evaluation.verdict;
  const { policy, minBond, minWindowMs, maxAgeMs, lookbackMs } = evaluation.requirements;
  const blockUrl = event && getBlockUrl(chainId, event.position.height);
  const [meaning, nextStep] = explainVerdict(evaluation);
  const replicaLinks = nextStep === unconfirmedStep ? listReplicaLinks() : [];
  const badge = createBadge(kind, event && activityNames[policy.name] && "ACTIVITY");
  const minimums = `bond ≥ ${formatInteger(minBond)}, window ≥ ${formatDuration(minWindowMs)}, age ≤ ${formatDuration(maxAgeMs)}`;
  return createElement(
    "section",
    { "aria-label": "Verdict" },
    chainName
      ? createElement("h2", {}, `On ${chainName} alone: `, badge)
      : createElement("h1", { class: "verdict" }, badge, " ", createCode(wallet)),
    createElement("p", {}, meaning),
    createElement("aside", {}, ...warnings),
    createElement("p", {}, createElement("b", {}, "Next step: "), nextStep),
    ...(replicaLinks.length > 0 ? [createElement("p", {}, "You can also ask another replica:"), createList(replicaLinks)] : []),
    createFields({
      Event:
        event &&
        `${nameEvent(event)} in block ${formatInteger(event.position.height)} (${formatTimestamp(eventTimestamp)}, ${describeAge(eventTimestamp, nowTimestamp)})`,
      Amounts: event && formatAmounts(event),
      Proof: proofLink,
      "Block explorer": blockUrl && createElement("a", { href: blockUrl, rel: "noreferrer" }, blockUrl),
      Missing: gaps.length > 0 ? `${gapsTruncated ? "some of " : ""}blocks ${gaps.map(describeGap).join("\n")}` : undefined,
      Policy: `${evaluation.verdict.policyVersion || policy.name} on chain ${chainId}`,
      "Last block": sweptHeight && `${formatInteger(sweptHeight)}, ${describeAge(sweptTimestamp, nowTimestamp)}`,
      "As of": formatTimestamp(nowTimestamp),
      Required: `${minimums}, from block ${formatInteger(getFirstHeight(evaluation))}${lookbackMs ? ` (lookback ${formatDuration(lookbackMs)})` : ""}`,
      Bonds: coverage && describeBonds(coverage),
    }),
  );
}
