/** @import { ResponseOf } from "../messages.js" */
import { callRegistry } from "./api.js";
import { createBadge, createElement, createList, createSection, createTable, formatInteger } from "./elements.js";
import { buildTransferRoute } from "./requirements.js";

/** @typedef {ResponseOf<"GetReplicaStatus">["voters"][number]} Member */

const statusTimeoutMs = 1500;

/** The latest status of the replica that serves this page. It names the other replicas during an outage. */
let lastStatus = { replicaId: "", voters: /** @type {Member[]} */ ([]) };

export async function fetchReplicaStatus() {
  const status = await callRegistry("GetReplicaStatus", {});
  // The membership keeps its http URLs if TLS is enabled later, and a link must not leave TLS.
  for (const member of [...status.voters, ...status.learners])
    member.clientUrl = member.clientUrl.replace(/^http:/, location.protocol);
  if (status.voters.length > 0) lastStatus = { replicaId: status.replicaId, voters: status.voters };
  return status;
}

/** Reports whether a link on a replica's page led here. After a reload or Back, the referrer may be that of another route. */
export async function isReferrerReplica() {
  const [navigation] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  if (navigation?.type !== "navigate") return false;
  const { voters, learners } = await fetchReplicaStatus().catch(() => ({ voters: [], learners: [] }));
  return [...voters, ...learners].some(({ clientUrl }) => document.referrer.startsWith(`${new URL(clientUrl).origin}/`));
}

/** Returns links to the current route on the other voters. */
export function listReplicaLinks() {
  return lastStatus.voters.filter(({ id }) => id !== lastStatus.replicaId).map(createReplicaLink);
}

/** @param {string} detail */
export function renderOutage(detail) {
  const links = listReplicaLinks();
  return createElement(
    "div",
    { role: "alert" },
    createElement("h2", {}, "No verdict is available"),
    createElement("p", {}, `This replica cannot answer (${detail}). Do not rely on an earlier verdict.`),
    createElement("p", {}, `The page keeps retrying.${links.length > 0 ? " You can also open it on another replica:" : ""}`),
    createList(links),
  );
}

/** @param {Member} member */
function createReplicaLink({ id, clientUrl }) {
  return createElement("a", { href: `${clientUrl}/#${buildTransferRoute()}` }, `Replica ${id}: ${clientUrl}`);
}

/** @param {ResponseOf<"GetReplicaStatus">} status */
export async function renderReplicas({ voters, learners }) {
  const rows = await Promise.all(
    [...voters, ...learners].map(async (member) => [createReplicaLink(member), ...(await describeReplica(member))]),
  );
  return createSection("Replicas", createTable(["Replica", "Role", "State", "Commit index", "Missing bodies"], rows));
}

/** @param {Member} member */
async function describeReplica(member) {
  try {
    const status = await callRegistry("GetReplicaStatus", {}, member.clientUrl, statusTimeoutMs);
    const counts = [status.commitIndex, status.missingBodyCount].map((count) => formatInteger(count));
    return [createBadge(status.role), status.ready ? "ready" : status.detail, ...counts];
  } catch {
    return [createBadge("UNAVAILABLE"), "no answer to this browser", "", ""];
  }
}
