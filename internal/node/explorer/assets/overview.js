/** @import { Message } from "./api.js" */
import { callRegistry, listEntries } from "./api.js";
import { createClaimTable } from "./claim.js";
import {
  createBadge,
  createCode,
  createElement,
  createFields,
  createNote,
  createPager,
  createSection,
  createTable,
  formatDuration,
  formatInteger,
} from "./elements.js";

const pageSize = 20;
const statusTimeoutMs = 1500;

/** The overview uses stale reads, so that it still shows the cluster without a quorum. */
const consistency = { stale: true };

/** @param {URLSearchParams} parameters */
export async function renderOverview(parameters) {
  const status = await callRegistry("GetReplicaStatus", {});
  const replicas = await renderReplicas(status);
  const title = createElement("h1", {}, `Registry, as seen by replica ${status.replicaId}`);
  if (status.role === "REPLICA_ROLE_RECOVERING") return [title, createNote(status.detail ?? ""), replicas];
  const registry = await callRegistry("GetRegistry", { consistency });
  const figures = {
    "Challenge clock": formatDuration(registry.clockMs),
    State: createBadge(registry.frozen ? "FROZEN" : status.ready ? "READY" : "UNAVAILABLE"),
    "Attested height": registry.checkpoint ? formatInteger(registry.checkpoint.height) : "none",
    Claims: formatInteger(registry.claimCount),
    "Open claims": formatInteger(registry.openClaimCount),
    "Commit index": formatInteger(registry.commitIndex),
  };
  return [
    title,
    createFields(figures, "figures"),
    replicas,
    renderWatchers(registry),
    await renderClaims(Number(registry.claimCount ?? 0), parameters),
  ];
}

/** @param {Message} status */
async function renderReplicas(status) {
  const members = [...listEntries(status.voters), ...listEntries(status.learners)];
  const rows = await Promise.all(
    members.map(async (member) => [member.id, createCode(member.clientUrl), ...(await describeReplica(member))]),
  );
  return createSection("Replicas", createTable(["Id", "URL", "Role", "Term", "Commit index", "Missing bodies", "State"], rows));
}

/** @param {Message} member */
async function describeReplica(member) {
  try {
    const status = await callRegistry("GetReplicaStatus", {}, member.clientUrl, statusTimeoutMs);
    const counts = [status.term, status.commitIndex, status.missingBodyCount].map((count) => formatInteger(count));
    return [createBadge(status.role), ...counts, status.ready ? "ready" : status.detail];
  } catch {
    return [createBadge("UNAVAILABLE"), "", "", "", "no answer to this browser"];
  }
}

/** @param {Message} registry */
function renderWatchers(registry) {
  const watchers = listEntries(registry.designatedWatchers);
  return createSection(
    "Designated watchers",
    createNote(
      `A claim becomes final once its window has elapsed and ${registry.sweepThreshold ?? 0} of these ${watchers.length} have swept it.`,
    ),
    createTable(
      ["Watcher", "Swept all claims through commit index"],
      watchers.map((watcher) => [createCode(watcher.watcher), formatInteger(watcher.commitIndex)]),
    ),
  );
}

/** @param {number} claimCount @param {URLSearchParams} parameters */
async function renderClaims(claimCount, parameters) {
  const lastSequence = Number(parameters.get("last") ?? claimCount);
  const fromSequence = Math.max(1, lastSequence - pageSize + 1);
  const page = await callRegistry("ListClaims", { consistency, fromSequence, pageSize: lastSequence - fromSequence + 1 });
  return createSection(
    "Claims",
    createClaimTable(listEntries(page.claims).reverse()),
    createPager({ Newest: lastSequence < claimCount && "/", Older: fromSequence > 1 && `/?last=${fromSequence - 1}` }),
  );
}
