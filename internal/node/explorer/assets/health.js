// Infers the state of the source, keepers and watchers from their progress, since they send the registry no heartbeat.
/** @import { ResponseOf, SealedClaim, Series } from "../messages.js" */
import { callRegistry, fetchBlockTimes } from "./api.js";
import { createBadge, createElement, formatDuration, formatHeights, formatInteger } from "./elements.js";

/**
 * Only recent progress gives OK. IDLE and UNCONFIRMED mean that there is no evidence either way.
 * @typedef {{ name: string, state: "OK" | "IDLE" | "UNCONFIRMED" | "BEHIND" | "STALLED" | "FROZEN", detail: string }} Check
 * @typedef {{ series: Series, claims: SealedClaim[], isAdvancing: boolean, isStalled: boolean }} SeriesProgress
 */

/** The default max_lag and max_head_age of a policy. */
const maxLagMs = 10_000;
const maxHeadAgeMs = 3_600_000;
const sampledClaimCount = 16;
const maxMissedCheckpoints = 3;

export async function fetchHealth() {
  const [seriesList, oldestOpen, newest] = await Promise.all([
    callRegistry("ListSeries", {}),
    callRegistry("ListClaims", { status: "CLAIM_STATUS_OPEN", pageSize: 1 }),
    callRegistry("ListClaims", { newestFirst: true, pageSize: 1 }),
  ]);
  const activeSeries = seriesList.series.filter(({ retired }) => !retired);
  const pages = await Promise.all(
    activeSeries.map(({ seriesId }) => callRegistry("ListClaims", { seriesId, newestFirst: true, pageSize: sampledClaimCount })),
  );
  const { checkpoint } = seriesList;
  const clockMs = Number(seriesList.clockMs);
  const heights = [checkpoint?.height, ...activeSeries.map(({ tipHeight }) => tipHeight)];
  const [registry, { timestamps }] = await Promise.all([callRegistry("GetRegistry", {}), fetchBlockTimes(heights)]);
  const progress = activeSeries.map((series, index) =>
    assessProgress(series, pages[index].claims, clockMs, timestamps.get(series.tipHeight)),
  );
  const sampledClaims = [oldestOpen, newest, ...pages].flatMap(({ claims }) => claims);
  const dueClaims = [
    ...sampledClaims.filter((sealed) => getClaimAgeMs(sealed, clockMs) > maxLagMs),
    // On a fast chain the whole sample is younger than maxLagMs.
    ...pages.flatMap(({ claims }) => claims.slice(sampledClaimCount - 1)),
  ];
  const hasRecentClaim =
    progress.some(({ isAdvancing }) => isAdvancing) || sampledClaims.some((sealed) => !dueClaims.includes(sealed));
  const watchers = registry.designatedWatchers.map((watcher) => checkWatcher(watcher, dueClaims, hasRecentClaim));
  const checks = [
    checkSource(seriesList, timestamps.get(checkpoint?.height), progress),
    ...checkKeepers(progress, checkpoint?.height),
    checkSweepQuorum(watchers, registry.sweepThreshold),
  ];
  return { registry, seriesList, watchers, checks };
}

/** Returns the time since the seal, on the challenge clock. @param {SealedClaim} sealed @param {number} clockMs */
function getClaimAgeMs({ deadlineClockMs, claim, settlement }, clockMs) {
  return (
    clockMs -
    (deadlineClockMs !== "0" ? Number(deadlineClockMs) - Number(claim.windowMs) : Number(settlement?.clockMs ?? clockMs))
  );
}

/**
 * Checkpoints are a second apart on one chain and minutes on another, so the timeout follows their median interval. If other
 * claims crowd those of the series out of the sample, the series may be neither advancing nor stalled.
 * @param {Series} series
 * @param {SealedClaim[]} claims The latest claims of series, newest first.
 * @param {number} clockMs
 * @param {string | undefined} tipTimestamp
 * @returns {SeriesProgress}
 */
function assessProgress(series, claims, clockMs, tipTimestamp) {
  const headClaims = claims.filter(({ claim, checkpoint }) => claim.scope.throughHeight === checkpoint.height);
  const intervals = headClaims
    .slice(1)
    .map((sealed, index) => Number(headClaims[index].throughTimestamp) - Number(sealed.throughTimestamp));
  const medianSeconds = intervals.sort((left, right) => left - right)[(intervals.length - 1) >> 1] ?? 0;
  const timeoutMs = Math.max(maxLagMs, maxMissedCheckpoints * medianSeconds * 1000);
  const hasRecentTip = Date.now() - Number(tipTimestamp) * 1000 <= maxLagMs;
  const isAdvancing = hasRecentTip || (claims.length > 0 && getClaimAgeMs(claims[0], clockMs) <= timeoutMs);
  return { series, claims, isAdvancing, isStalled: !isAdvancing && (intervals.length > 0 || !series.tipHeight) };
}

/** @param {ResponseOf<"ListSeries">} seriesList @param {string | undefined} headTimestamp @param {SeriesProgress[]} progress @returns {Check} */
function checkSource({ checkpoint, frozen }, headTimestamp, progress) {
  const name = "Source";
  if (frozen) return { name, state: "FROZEN", detail: "It attested conflicting blocks, so no wallet is CLEAN." };
  if (!checkpoint) return { name, state: "STALLED", detail: "It has delivered no block yet." };
  const ageMs = Math.max(0, Date.now() - Number(headTimestamp) * 1000);
  const age = headTimestamp ? `${formatDuration(ageMs)} old` : "of unknown age";
  const detail = `The latest block, ${formatInteger(checkpoint.height)}, is ${age}.`;
  const isTooOld = ageMs > maxHeadAgeMs;
  if (ageMs <= maxLagMs || (!isTooOld && progress.some(({ isAdvancing }) => isAdvancing))) return { name, state: "OK", detail };
  const isStalled = isTooOld || progress.some((entry) => entry.isStalled && entry.series.tipHeight === checkpoint.height);
  return { name, state: isStalled ? "STALLED" : "UNCONFIRMED", detail: `${detail} Verdicts miss any later event.` };
}

/** @param {SeriesProgress[]} progress @param {string | undefined} headHeight @returns {Check[]} */
function checkKeepers(progress, headHeight) {
  if (progress.length === 0) {
    return [{ name: "Keepers", state: "STALLED", detail: "No series covers new blocks, so no CLEAN stays current." }];
  }
  return progress.map(({ series, claims, isAdvancing, isStalled }) => {
    const name = `Keepers of ${series.definition.name}`;
    const tip = series.tipHeight ? `Claimed through block ${formatInteger(series.tipHeight)}.` : "No block is claimed.";
    if (series.gaps.length > 0) {
      return { name, state: "BEHIND", detail: `Blocks ${formatHeights(series.gaps[0])} need a new claim.` };
    }
    if (isAdvancing) {
      return {
        name,
        state: Number(series.tipHeight) < Number(claims.at(-1)?.checkpoint.height) ? "BEHIND" : "OK",
        detail: tip,
      };
    }
    if (series.tipHeight === headHeight) return { name, state: "IDLE", detail: "There is no new block to claim." };
    if (!isStalled) return { name, state: "BEHIND", detail: tip };
    return { name, state: "STALLED", detail: `${tip} Nobody claims new blocks, so wallets become UNKNOWN.` };
  });
}

/** @param {ResponseOf<"GetRegistry">["designatedWatchers"][number]} progress @param {SealedClaim[]} dueClaims @param {boolean} hasRecentClaim @returns {Check} */
function checkWatcher({ watcher: name, commitIndex, seriesCommitIndex }, dueClaims, hasRecentClaim) {
  const missed = dueClaims.find(
    ({ sealIndex, seriesId }) => Number(sealIndex) > Number(seriesId !== "0" ? seriesCommitIndex : commitIndex),
  );
  if (missed) return { name, state: "BEHIND", detail: `It has not checked claim ${missed.sequence}.` };
  if (hasRecentClaim) return { name, state: "OK", detail: "No claim is overdue." };
  return { name, state: "IDLE", detail: "No recent claim shows whether it runs." };
}

/** @param {Check[]} watchers @param {number} threshold @returns {Check} */
function checkSweepQuorum(watchers, threshold) {
  const name = "Watchers";
  if (threshold === 0) return { name, state: "UNCONFIRMED", detail: "Claims become final even if no watcher checks them." };
  const current = watchers.filter(({ state }) => state !== "BEHIND");
  const detail = `${current.length} of ${watchers.length} are up to date, and a claim needs ${threshold}.`;
  if (current.length < threshold) return { name, state: "STALLED", detail: `${detail} Wallets stay PENDING.` };
  return { name, state: current.length < watchers.length ? "BEHIND" : current[0].state, detail };
}

/** @param {Check} check */
export function renderCheck({ name, state, detail }) {
  return createElement("p", { "data-key": name }, createElement("b", {}, name), " ", createBadge(state), ` ${detail}`);
}
