/** @import { Message } from "./api.js" */
import { createElement, formatHeights, formatInteger } from "./elements.js";

/**
 * Draws, over the heights of axis, the policy's coverage and gaps, the proven event, and the claims by status.
 * @param {Message} axis
 * @param {Message[]} gaps
 * @param {Message[]} claims
 * @param {Message | undefined} event
 */
export function createCoverageChart(axis, gaps, claims, event) {
  const policyBars = [
    createBar(axis, axis, "COVERED", "Covered"),
    ...gaps.map((gap) => createBar(axis, gap, "GAP", `Gap: ${formatHeights(gap)}`)),
  ];
  if (event) {
    const { height } = event.position;
    policyBars.push(
      createBar(axis, { fromHeight: height, throughHeight: height }, "EVENT", `Event at height ${formatInteger(height)}`),
    );
  }
  const rows = createRow("Policy", "track", policyBars);
  for (const label of ["Final", "Open", "Refuted", "Void"]) {
    const state = label.toUpperCase();
    const bars = claims
      .filter(
        ({ status, claim }) => status === `CLAIM_STATUS_${state}` && Number(claim.scope.throughHeight ?? 0) >= axis.fromHeight,
      )
      .map(({ sequence, claim }) => createBar(axis, claim.scope, state, `Claim ${sequence}: ${formatHeights(claim.scope)}`));
    if (bars.length > 0) rows.push(...createRow(`${label} claims`, "track thin", bars));
  }
  const ends = [`height ${formatInteger(axis.fromHeight)}`, `attested head ${formatInteger(axis.throughHeight)}`];
  const legend = { COVERED: "covered by final or open claims", GAP: "gap", EVENT: "proven event" };
  return createElement(
    "figure",
    { class: "chart" },
    ...rows,
    ...createRow(
      "",
      "axis",
      ends.map((text) => createElement("span", {}, text)),
    ),
    ...createRow(
      "",
      "legend",
      Object.entries(legend).map(([state, text]) => createElement("span", {}, createElement("i", { "data-state": state }), text)),
    ),
  );
}

/** @param {string} label @param {string} className @param {HTMLElement[]} children */
function createRow(label, className, children) {
  return [createElement("span", {}, label), createElement("div", { class: className }, ...children)];
}

/** @param {Message} axis @param {Message} range @param {string} state @param {string} title */
function createBar(axis, range, state, title) {
  /** @param {number} height */
  const toPercent = (height) => Math.max(0, (100 * (height - axis.fromHeight)) / (axis.throughHeight + 1 - axis.fromHeight));
  const bar = createElement("i", { "data-state": state, title, role: "img" });
  bar.style.setProperty("--start", `${toPercent(Number(range.fromHeight ?? 0))}%`);
  bar.style.setProperty("--end", `${toPercent(Number(range.throughHeight ?? 0) + 1)}%`);
  return bar;
}
