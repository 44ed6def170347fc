/** @import { Series } from "../messages.js" */
import { callRegistry } from "./api.js";
import { renderClaimList } from "./claim-list.js";
import { createLink, createNote, createSection, createTable, formatDuration, formatHeights, formatInteger } from "./elements.js";

/** @param {string} seriesId */
export async function renderSeries(seriesId) {
  const series = (await callRegistry("ListSeries", {})).series.find((entry) => entry.seriesId === seriesId);
  if (!series) throw new Error(`This registry has no series “${seriesId}”.`);
  return [renderSeriesList([series]), await renderClaimList({ seriesId })];
}

/** @param {Series[]} allSeries */
export function renderSeriesList(allSeries) {
  const rows = allSeries.map((series) => {
    const { name, firstHeight, bond, windowMs } = series.definition;
    return [
      createLink(`/series/${series.seriesId}`, `Series ${name}${series.retired ? " (retired)" : ""}`),
      ...[firstHeight, series.finalHeight, series.sweptHeight, series.tipHeight].map((height) =>
        height ? formatInteger(height) : "none",
      ),
      series.gaps.map(formatHeights).join("; ") || "none",
      formatInteger(bond),
      formatDuration(windowMs),
    ];
  });
  return createSection(
    "Series",
    createNote("A series claims each new block for all wallets at once, which keeps verdicts current."),
    createTable(["Series", "First block", "Final to", "Checked to", "Claimed to", "Gaps", "Bond per claim", "Window"], rows),
  );
}
