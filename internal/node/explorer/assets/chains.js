// The combined verdict of a deployment with several chains.
//
// The browser pins each chain's name and registry when it first sees them. A later response can add a chain, but only the lender
// removes one.
/** @import { ChainEvent, CombinedVerdict, RequestOf, Verdict } from "../messages.js" */
import { callService, fetchJson } from "./api.js";
import { formatAmounts, nameEvent } from "./catalog.js";
import { createBadge, createCode, createElement, createNote, createTable, formatInteger, formatTimestamp } from "./elements.js";
import { buildRoute } from "./route.js";

/** @typedef {{ name: string, registryId: string, url?: string, isOwn?: boolean }} Chain Only a chain that the replica lists has a url. */

const storageKey = "bcr-chains";

/** Returns the required chains, or none if this replica's chain is the only one. @returns {Promise<Chain[]>} */
export async function fetchRequiredChains() {
  /** @type {Chain[]} */
  const listed = await fetchJson("./explorer/chains.json");
  /** @type {Chain[]} */
  const pinned = JSON.parse(localStorage.getItem(storageKey) ?? "[]");
  const added = listed.filter(({ name }) => !pinned.some((chain) => chain.name === name));
  if (pinned.length + added.length < 2) return [];
  const required = [...pinned, ...added.map(({ name, registryId }) => ({ name, registryId }))];
  if (added.length > 0) localStorage.setItem(storageKey, JSON.stringify(required));
  return required.map(
    (chain) => listed.find(({ name, registryId }) => name === chain.name && registryId === chain.registryId) ?? chain,
  );
}

/** Makes the next verdict require exactly the chains that the replica then lists. */
export function unpinChains() {
  localStorage.removeItem(storageKey);
}

/**
 * A height is about one chain, so the first height of policy applies only to this replica's.
 * @param {string} wallet @param {Chain[]} chains @param {RequestOf<"GetVerdict">["policy"]} policy
 * @returns {Promise<CombinedVerdict>}
 */
export async function fetchCombinedVerdict(wallet, chains, policy) {
  const requirements = chains.map(({ name, registryId, isOwn }) => ({
    chain: name,
    registryId,
    policy: isOwn ? policy : { ...policy, firstHeight: "0" },
  }));
  // The replica waits 5 s for a silent chain.
  return (await callService("./bcr.v1.CombinedService/GetCombinedVerdict", { wallet, requirements }, 15_000)).verdict;
}

/** @param {CombinedVerdict} combined @param {Chain[]} chains @param {boolean} isActivity The policy's events do not count against a wallet. */
export function renderCombinedVerdict({ wallet, kind, chain, sweptTimestamp, parts }, chains, isActivity) {
  /** @param {string} kind */
  const createKindBadge = (kind) =>
    createBadge(kind, isActivity && kind === "VERDICT_KIND_EVENTS_FOUND" ? "ACTIVITY" : undefined);
  const rows = parts.map(({ chain: name, commitIndex, verdict }, index) => [
    createChainLink(chains[index] ?? { name }),
    createKindBadge(verdict.kind),
    verdict.event ? describeEvent(verdict.event) : verdict.remedy || describeCoverage(verdict),
    commitIndex === "0" ? "none" : formatInteger(commitIndex),
  ]);
  const hasLookback = parts.some(({ verdict }) => verdict.lookbackHeight !== "0");
  /** @type {Record<string, string | undefined>} */
  const summaries = {
    VERDICT_KIND_CLEAN: `The wallet is clean on all ${parts.length} chains${hasLookback ? " within your lookback" : ""}, through ${formatTimestamp(sweptTimestamp)} or later.`,
    VERDICT_KIND_EVENTS_FOUND: `The wallet has a proven event on the chain ${chain}.`,
  };
  const summary = summaries[kind] ?? `The wallet is not known to be clean, because of the chain ${chain}.`;
  const unlistedNames = chains.filter(({ url }) => !url).map(({ name }) => name);
  const unpinForm = createElement(
    "form",
    { id: "unpin-chains" },
    createNote(`This browser requires ${unlistedNames.join(", ")}, but the replica no longer lists the same registry.`),
    createElement("button", { type: "submit" }, "Require only the listed chains"),
  );
  return createElement(
    "section",
    { "aria-label": "All chains" },
    createElement("h1", { class: "verdict" }, createKindBadge(kind), " ", createCode(wallet)),
    createElement("p", {}, summary),
    createTable(["Chain", "Verdict", "Detail", "Commit index"], rows),
    unlistedNames.length > 0 ? unpinForm : "",
  );
}

/** Links to the wallet's page on the chain's own explorer. @param {Pick<Chain, "name" | "url" | "isOwn">} chain */
function createChainLink({ name, url, isOwn }) {
  return url && !isOwn ? createElement("a", { href: `${url}/#${buildRoute({ firstHeight: "0" })}` }, name) : name;
}

/** @param {Verdict} verdict */
function describeCoverage({ lookbackHeight, sweptHeight, sweptTimestamp }) {
  const start = lookbackHeight === "0" ? "Through" : `From block ${formatInteger(lookbackHeight)} through`;
  return `${start} block ${formatInteger(sweptHeight)} (${formatTimestamp(sweptTimestamp)})`;
}

/** @param {ChainEvent} event */
function describeEvent(event) {
  const amounts = formatAmounts(event);
  return `${nameEvent(event)} in block ${formatInteger(event.position.height)}${amounts ? `: ${amounts}` : ""}`;
}
