/** @import { SealedClaim } from "../messages.js" */
/** @import { Policy } from "./catalog.js" */
/** @import { Evaluation } from "./coverage.js" */
import { callRegistry, fetchBlockTimes } from "./api.js";
import { activityNames, hasEventType } from "./catalog.js";
import { fetchCombinedVerdict, fetchRequiredChains, renderCombinedVerdict } from "./chains.js";
import { createCoverageChart } from "./chart.js";
import { getOmittedEvent } from "./claim.js";
import { renderClaimList, statusConditions } from "./claim-list.js";
import { assessClaim, getFirstHeight } from "./coverage.js";
import { createElement, createLink, createList, createNote, createSection } from "./elements.js";
import { fetchHealth, renderBlockingLink } from "./health.js";
import { parseRequirements } from "./requirements.js";
import { createKeyError } from "./route.js";
import { renderCommands, renderVerdict } from "./verdict.js";

/** @param {string} wallet */
export async function renderWallet(wallet) {
  if (!/^0x[\da-fA-F]{40}$/.test(wallet)) throw createKeyError(wallet);
  const requirements = parseRequirements();
  const nowTimestamp = Math.floor(Date.now() / 1000);
  const policy = {
    builtin: requirements.policy.name,
    minBond: requirements.minBond,
    firstHeight: requirements.firstHeight,
    lookbackMs: String(requirements.lookbackMs),
    minWindowMs: String(requirements.minWindowMs),
    maxAgeMs: String(requirements.maxAgeMs),
    nowTimestamp: String(nowTimestamp),
  };
  const chains = await fetchRequiredChains();
  if (chains.length === 0) {
    const [{ verdict }, state] = await Promise.all([
      callRegistry("GetVerdict", { wallet, policy, omitFullGapTerms: true }),
      fetchHealth(),
    ]);
    return renderOwnChain(verdict, state, requirements, nowTimestamp);
  }
  const combined = await fetchCombinedVerdict(wallet, chains, policy);
  const ownPart = combined.parts[chains.findIndex(({ isOwn }) => isOwn)];
  const summary = renderCombinedVerdict(combined, chains, !!activityNames[policy.builtin]);
  if (!ownPart || ownPart.verdict.reason === "VERDICT_REASON_CHAIN_UNAVAILABLE") return [summary];
  // An outage of this replica's chain must not hide the other chains' events.
  const details = fetchHealth().then((state) =>
    renderOwnChain(ownPart.verdict, state, requirements, nowTimestamp, ownPart.chain),
  );
  return [
    summary,
    ...(await details.catch((error) => [createNote(`The details of ${ownPart.chain} are unavailable: ${error.message}`)])),
  ];
}

/**
 * @param {Evaluation["verdict"]} verdict @param {Awaited<ReturnType<typeof fetchHealth>>} state
 * @param {Evaluation["requirements"]} requirements @param {number} nowTimestamp
 * @param {string} [chainName] Set if verdict is one part of a combined verdict.
 */
async function renderOwnChain(verdict, { registry, seriesList, health }, requirements, nowTimestamp, chainName) {
  const { wallet } = verdict;
  const { policy, ...limits } = requirements;
  const evaluation = { verdict, requirements, unfreezeEpoch: Number(seriesList.unfreezeEpoch) };
  const eventHeight = verdict.event?.position.height;
  const targetTimestamp = Math.max(0, nowTimestamp - Math.floor(limits.maxAgeMs / 1000));
  const [{ timestamps, foundHeight }, page, claimList, proofLink] = await Promise.all([
    fetchBlockTimes([seriesList.checkpoint?.height, eventHeight], targetTimestamp),
    callRegistry("ListClaims", { subject: wallet, newestFirst: true }),
    renderClaimList({ subject: wallet }, (sealed) => assessClaim(sealed, evaluation).text),
    verdict.event && fetchProofLink(evaluation),
  ]);
  // Blocks below the source's first height are required only if they are a gap.
  const gapHeights = verdict.gaps.flatMap(({ ranges }) => ranges[0]?.fromHeight ?? []).map(Number);
  const fromHeight = Math.min(Math.max(getFirstHeight(evaluation), Number(registry.source?.firstHeight)), ...gapHeights);
  const axis = { fromHeight, throughHeight: Math.max(fromHeight, Number(registry.checkpoint?.height ?? 0)) };
  const targetHeight = Number(foundHeight) > fromHeight && !verdict.event ? Number(foundHeight) : undefined;
  const warnings = verdict.event ? [] : renderBlockingLink(health);
  return [
    renderVerdict(evaluation, { nowTimestamp, eventTimestamp: timestamps.get(eventHeight), proofLink, warnings, chainName }),
    createSection(
      "Coverage",
      createNote("Every block needs a claim on this wallet, or a series, which claims blocks for all wallets."),
      createCoverageChart(axis, evaluation, { claims: page.claims, allSeries: seriesList.series, targetHeight }),
      page.nextSequence !== "0"
        ? createNote(`Only the newest ${page.claims.length} claims are drawn. The result counts all.`)
        : "",
    ),
    claimList,
    renderCommands(evaluation, chainName),
    renderPolicy(policy),
  ];
}

/**
 * Links to the refutation of a claim that omitted an event of the policy, if there is one. The verdict names only the
 * latest claim that proved its event, which can be an honest one.
 * @param {Evaluation} evaluation
 */
async function fetchProofLink({ verdict, requirements }) {
  const pages = await Promise.all(
    [statusConditions.Refuted, statusConditions.Disproved].map((condition) =>
      callRegistry("ListClaims", { subject: verdict.wallet, newestFirst: true, ...condition }),
    ),
  );
  const falseClaims = pages
    .flatMap(({ claims }) => claims)
    .filter((sealed) => {
      const event = getOmittedEvent(sealed);
      return (
        event &&
        hasEventType(requirements.policy.filter, event) &&
        Number(event.position.height) >= getFirstHeight({ verdict, requirements })
      );
    });
  /** @param {SealedClaim} sealed */
  const createRefutationLink = ({ sequence }) => createLink(`/claim/${sequence}`, `Refutation of claim ${sequence}`);
  const exactMatch = falseClaims.find((sealed) => JSON.stringify(getOmittedEvent(sealed)) === JSON.stringify(verdict.event));
  if (exactMatch) return createRefutationLink(exactMatch);
  const position = verdict.event?.position;
  const eventLink = createLink(
    `/claim/${verdict.eventClaimId}?height=${position?.height}&log=${position?.logIndex}`,
    "Claim that proves this event",
  );
  if (falseClaims.length === 0) return eventLink;
  return createElement("span", {}, eventLink, "\n", createRefutationLink(falseClaims[0]), ", which omitted another");
}

/** @param {Policy} policy */
function renderPolicy({ name, description, date, exclusions }) {
  return createSection(
    `What ${name} covers`,
    createElement("p", {}, `Definition: “${description}”`),
    createNote(`Its contracts were last reviewed on ${date}. It does not cover:`),
    createList(exclusions),
  );
}
