/** @import { Message } from "./api.js" */
import { callRegistry, listEntries } from "./api.js";
import { nameFilter, policyNames } from "./catalog.js";
import { createClaimTable, createEventFields } from "./claim.js";
import { createCoverageChart } from "./coverage.js";
import {
  createBadge,
  createCode,
  createElement,
  createFields,
  createNote,
  createPager,
  createSection,
  createTable,
  formatHeights,
  formatInteger,
  formatTimestamp,
} from "./elements.js";

/** @type {Record<string, string>} */
const explanations = {
  VERDICT_KIND_CLEAN: "Final claims cover these heights, swept claims continue to the head, and none holds a matching event.",
  VERDICT_KIND_PENDING: "The wallet is clean once the open claims are swept or final.",
  VERDICT_KIND_EVENTS_FOUND: "A matching event is proven.",
  VERDICT_KIND_UNKNOWN: "Claims do not cover all of the required heights.",
};

/** The defaults are those of `bcr verdict`. */
const defaultSettings = {
  policy: "never-liquidated",
  firstHeight: "0",
  minBond: "0",
  minWindowHours: "0",
  maxAgeHours: "24",
  fromSequence: "1",
};

/** @param {string} wallet @param {URLSearchParams} parameters */
export async function renderWallet(wallet, parameters) {
  const settings = { ...defaultSettings, ...Object.fromEntries(parameters) };
  const { policy: builtin, firstHeight, minBond, fromSequence } = settings;
  const policy = { builtin, firstHeight, minBond, minWindowMs: Number(settings.minWindowHours) * 3_600_000 };
  const nowTimestamp = Math.floor(Date.now() / 1000);
  const throughTimestamp = Math.max(0, nowTimestamp - Number(settings.maxAgeHours) * 3600);
  const [{ verdict }, page, registry] = await Promise.all([
    callRegistry("GetVerdict", { wallet, policy: { ...policy, throughTimestamp, nowTimestamp }, omitFullGapTerms: true }),
    callRegistry("ListClaims", { subject: wallet, fromSequence }),
    callRegistry("GetRegistry", {}),
  ]);
  const axis = {
    fromHeight: Number(firstHeight),
    throughHeight: Math.max(Number(firstHeight), Number(registry.checkpoint?.height ?? 0)),
  };
  const gaps = await callRegistry("GetGaps", { wallet, policy: { ...policy, throughHeight: axis.throughHeight } });
  const nextPage = `/wallet/${wallet}?${new URLSearchParams({ ...settings, fromSequence: page.nextSequence })}`;
  return [
    createElement("h1", {}, "Wallet ", createCode(wallet)),
    createPolicyForm(settings),
    renderVerdict(verdict),
    createSection("Coverage", createCoverageChart(axis, listEntries(gaps.ranges), listEntries(page.claims), verdict.event)),
    createSection("Claims", createClaimTable(listEntries(page.claims)), createPager({ Next: page.nextSequence > 0 && nextPage })),
  ];
}

/** @param {Record<string, string>} settings */
function createPolicyForm(settings) {
  const options = policyNames.map((name) => createElement("option", name === settings.policy ? { selected: "" } : {}, name));
  const labels = {
    firstHeight: "First height",
    minBond: "Minimum bond",
    minWindowHours: "Minimum window (h)",
    maxAgeHours: "Maximum age (h)",
  };
  const inputs = Object.entries(labels).map(([name, label]) =>
    createElement(
      "label",
      {},
      label,
      createElement("input", { name, value: settings[name], inputmode: "numeric", pattern: "0|[1-9][0-9]*", required: "" }),
    ),
  );
  const select = createElement("label", {}, "Policy", createElement("select", { name: "policy" }, ...options));
  return createElement("form", { class: "policy" }, select, ...inputs, createElement("button", { type: "submit" }, "Apply"));
}

/** @param {Message} gap */
function nameGapTerms({ terms }) {
  if (!terms) return "All terms";
  return terms.clauses?.length ? nameFilter(terms) : "Some terms";
}

/** @param {Message} verdict */
function renderVerdict({ kind, coverage, event, eventClaimId, gaps, remedy }) {
  const section = createSection(
    "Verdict",
    createElement("p", { class: "verdict" }, createBadge(kind)),
    createNote(explanations[kind]),
  );
  if (remedy) section.append(createNote(`Next step: ${remedy}.`));
  if (coverage) {
    section.append(
      createFields({
        Heights: `${formatHeights(coverage)} (${formatTimestamp(coverage.throughTimestamp)})`,
        Bonds: coverage.bondsReturned ? "Returned" : "At stake only for the open claims",
        "Burn if refuted within the window": formatInteger(coverage.burnIfRefuted),
      }),
    );
  }
  if (event)
    section.append(createEventFields(event), createPager({ "Claim through which it was proven": `/claim/${eventClaimId}` }));
  if (gaps?.length) {
    const rows = listEntries(gaps).map((gap) => [gap.ranges.map(formatHeights).join("; "), nameGapTerms(gap)]);
    section.append(createTable(["Missing heights", "Terms"], rows));
  }
  return section;
}
