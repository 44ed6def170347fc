/** @import { HeightRange, SealedClaim, Series } from "../messages.js" */
/** @import { Evaluation, Use } from "./coverage.js" */
import { activityNames } from "./catalog.js";
import { assessClaim, assessRange } from "./coverage.js";
import { createElement, formatHeights, formatInteger } from "./elements.js";

const legend = {
  FINAL: "Final",
  SWEPT: "Checked by watchers",
  OPEN: "Claimed, not final",
  CLAIMED: "Claimed",
  PARTIAL: "Counts in part",
  EXCLUDED: "Does not count",
  GAP: "Gap",
  EVENT: "Proven event",
  ACTIVITY: "Proven event",
  TARGET: "Final claims must reach",
  REQUIRED: "Checked claims must reach",
};

/**
 * @typedef {{ fromHeight: number, throughHeight: number }} Range
 * @typedef {Range & { state: keyof typeof legend, name?: string }} Bar A bar is drawn over the earlier ones of its row.
 */

/**
 * Draws the verdict's coverage, the series and the claims over axis, with the heights that coverage must reach.
 * @param {Range} axis
 * @param {Evaluation} evaluation
 * @param {{ claims: SealedClaim[], allSeries: Series[], targetHeight?: number }} content
 */
export function createCoverageChart(axis, evaluation, { claims, allSeries, targetHeight }) {
  const { verdict } = evaluation;
  const claimBars = claims.toReversed().flatMap((sealed) => {
    const { fromHeight, throughHeight } = sealed.claim.scope;
    const bar = {
      ...buildBar(sealed.settlement ? "FINAL" : "OPEN", fromHeight, throughHeight),
      name: `Claim ${sealed.sequence}`,
    };
    return splitBar(bar, assessClaim(sealed, evaluation));
  });
  const seriesRows = allSeries.filter(({ tipHeight }) => tipHeight).map((series) => buildSeriesRow(series, evaluation));
  /** @type {[string, Bar[]][]} */
  const rows = [
    ["Result", listVerdictBars(evaluation, axis, [...seriesRows.flatMap(([, bars]) => bars), ...claimBars])],
    ...seriesRows,
    ["Claims that count", claimBars.filter(({ state }) => state !== "EXCLUDED")],
    ["Claims that do not count", claimBars.filter(({ state }) => state === "EXCLUDED")],
  ];
  /** An absent height is NaN, so its bar is not visible. @param {Bar} bar */
  const isVisible = (bar) => bar.throughHeight >= Math.max(bar.fromHeight, axis.fromHeight);
  const markers = [
    buildBar("TARGET", targetHeight, targetHeight),
    buildBar("REQUIRED", verdict.requiredHeight, verdict.requiredHeight),
  ].filter(isVisible);
  const states = new Set(rows.flatMap(([, bars]) => bars.filter(isVisible).map(({ state }) => state)));
  const tracks = rows
    .filter(([, bars]) => bars.some(isVisible))
    .map(([label, bars], rowIndex) => {
      const elements = [...bars.filter(isVisible), ...(rowIndex === 0 ? markers : [])].map((bar) => createBarElement(bar, axis));
      return createElement(
        "div",
        { role: "group", "aria-label": label },
        label,
        createElement("div", { class: "track" }, ...elements),
      );
    });
  const ends = [`block ${formatInteger(axis.fromHeight)}`, `latest block ${formatInteger(axis.throughHeight)}`];
  return createElement(
    "figure",
    { class: "chart" },
    ...tracks,
    createElement("div", { class: "axis" }, ...ends.map((text) => createElement("span", {}, text))),
    createElement(
      "figcaption",
      { class: "legend" },
      ...markers.map(({ state, fromHeight }) => createLegendEntry(state, ` block ${formatInteger(fromHeight)}`)),
      ...[...states].sort().map((state) => createLegendEntry(state)),
    ),
  );
}

/** @param {Bar["state"]} state @param {string | number} [fromHeight] @param {string | number} [throughHeight] @returns {Bar} */
function buildBar(state, fromHeight, throughHeight) {
  return { state, fromHeight: Number(fromHeight), throughHeight: Number(throughHeight) };
}

/** Returns the heights of bar that do not count, and those that do. @param {Bar} bar @param {Use} use @returns {Bar[]} */
function splitBar(bar, { fromHeight, isPartial }) {
  return [
    { ...bar, state: "EXCLUDED", throughHeight: Math.min(bar.throughHeight, fromHeight - 1) },
    { ...bar, state: isPartial ? "PARTIAL" : bar.state, fromHeight: Math.max(bar.fromHeight, fromHeight) },
  ];
}

/** @param {number} firstHeight @param {Record<"finalHeight" | "sweptHeight" | "tipHeight", string | number | undefined>} heights */
function listStageBars(firstHeight, { finalHeight = firstHeight - 1, sweptHeight = finalHeight, tipHeight }) {
  return [
    buildBar("FINAL", firstHeight, finalHeight),
    buildBar("SWEPT", Number(finalHeight) + 1, sweptHeight),
    buildBar("OPEN", Number(sweptHeight) + 1, tipHeight),
  ];
}

/** @param {HeightRange | Range} range */
function buildGapBar({ fromHeight, throughHeight }) {
  return buildBar("GAP", fromHeight, throughHeight);
}

/**
 * A verdict's heights end at the first block that lacks their stage, so those of later blocks come from sourceBars.
 * @param {Evaluation} evaluation
 * @param {Range} axis
 * @param {Bar[]} sourceBars Those of the series and the claims.
 */
function listVerdictBars({ verdict, requirements }, axis, sourceBars) {
  const eventState = activityNames[requirements.policy.name] ? "ACTIVITY" : "EVENT";
  if (verdict.event) return [buildBar(eventState, verdict.event.position.height, verdict.event.position.height)];
  if (verdict.frozen) return [buildGapBar(axis)];
  const [final, swept, open] = listStageBars(axis.fromHeight, { ...verdict, tipHeight: verdict.requiredHeight });
  const laterBars = ["SWEPT", "FINAL"]
    .flatMap((state) => sourceBars.filter((bar) => bar.state === state))
    .map((bar) => buildBar(bar.state, bar.fromHeight, Math.min(bar.throughHeight, open.throughHeight)))
    .filter((bar) => bar.fromHeight > open.fromHeight && bar.fromHeight <= bar.throughHeight);
  const openHeight = Math.max(open.fromHeight, ...laterBars.map((bar) => bar.throughHeight + 1));
  return [
    final,
    swept,
    buildBar("CLAIMED", open.fromHeight, openHeight - 1),
    ...laterBars,
    { ...open, fromHeight: openHeight },
    ...verdict.gaps.flatMap(({ ranges }) => ranges.map(buildGapBar)),
  ];
}

/** @param {Series} series @param {Evaluation} evaluation @returns {[string, Bar[]]} */
function buildSeriesRow(series, evaluation) {
  const { definition, tipHeight = "0" } = series;
  const use = assessRange({ ...definition, throughHeight: tipHeight }, evaluation);
  const bars = listStageBars(Number(definition.firstHeight), series).flatMap((bar) => splitBar(bar, use));
  const blocks = formatHeights({ fromHeight: definition.firstHeight ?? 0, throughHeight: tipHeight });
  return [`Series ${definition.name}, blocks ${blocks}. Counts? ${use.text}`, [...bars, ...series.gaps.map(buildGapBar)]];
}

/** @param {Bar} bar @param {Range} axis */
function createBarElement(bar, axis) {
  /** @param {number} height */
  const toPercent = (height) => Math.max(0, (100 * (height - axis.fromHeight)) / (axis.throughHeight + 1 - axis.fromHeight));
  const title = `${bar.name ?? legend[bar.state]}: ${formatHeights(bar)}`;
  const element = createElement("i", { "data-state": bar.state, title, role: "img" });
  element.style.setProperty("--start", `${toPercent(bar.fromHeight)}%`);
  element.style.setProperty("--end", `${toPercent(bar.throughHeight + 1)}%`);
  return element;
}

/** @param {Bar["state"]} state */
function createLegendEntry(state, suffix = "") {
  return createElement("span", {}, createElement("i", { "data-state": state }), legend[state] + suffix);
}
