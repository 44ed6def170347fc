/** @import { ResponseOf } from "../messages.js" */
import { renderClaimList } from "./claim-list.js";
import {
  createElement,
  createFields,
  createNote,
  createSection,
  createTable,
  formatDuration,
  formatInteger,
} from "./elements.js";
import { fetchHealth, renderHealth } from "./health.js";
import { renderOutage, renderReplicas } from "./replicas.js";
import { renderSeriesList } from "./series.js";

/** @param {ResponseOf<"GetReplicaStatus">} status */
export async function renderOverview(status) {
  if (!status.ready) return [renderOutage(status.detail), await renderReplicas(status)];
  const [{ registry, seriesList, health }, claimList, replicas] = await Promise.all([
    fetchHealth(),
    renderClaimList({ excludeSeries: true }),
    renderReplicas(status),
  ]);
  const figures = {
    "Chain id": registry.source?.chainId,
    "All claims": formatInteger(registry.claimCount),
    "Open claims": formatInteger(registry.openClaimCount),
    "Challenge clock": formatDuration(registry.clockMs),
  };
  return [
    createElement("h1", {}, "Was this wallet ever liquidated?"),
    createNote(
      "Search for a wallet to get its verdict. Verdicts rest on claims: lists of all of a wallet's liquidations, " +
        "each backed by a bond that is lost if someone proves an omission in time.",
    ),
    renderHealth(health),
    claimList,
    renderSeriesList(seriesList.series),
    createSection(
      "Designated watchers",
      createTable(
        ["Watcher", "Swept through commit index"],
        registry.designatedWatchers.map(({ watcher, commitIndex }) => [
          createElement("code", {}, watcher),
          formatInteger(commitIndex),
        ]),
      ),
    ),
    replicas,
    createSection(`Registry, as seen by replica ${status.replicaId}`, createFields(figures)),
  ];
}
