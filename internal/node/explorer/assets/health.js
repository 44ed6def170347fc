// Shows the state of each link from the chain to a verdict, which the replica computes.
/** @import { ResponseOf } from "../messages.js" */
import { callRegistry } from "./api.js";
import { createBadge, createElement, createList, createNote, createSection } from "./elements.js";

/** @typedef {NonNullable<ResponseOf<"GetHealth">["health"]>} Health */

export async function fetchHealth() {
  const [registry, seriesList, { health }] = await Promise.all([
    callRegistry("GetRegistry", {}),
    callRegistry("ListSeries", {}),
    callRegistry("GetHealth", {}),
  ]);
  return { registry, seriesList, health: /** @type {Health} */ (health) };
}

/** Returns the link that blocks CLEAN, or nothing. @param {Health} health */
export function renderBlockingLink({ links, blockingLink }) {
  return links.filter(({ name }) => name === blockingLink).map(renderLink);
}

/** @param {Health} health */
export function renderHealth({ links, blockingLink }) {
  return createSection(
    "Health",
    createElement("p", {}, blockingLink ? `CLEAN is blocked by the ${blockingLink}.` : "CLEAN is available."),
    ...links.map(renderLink),
    createNote(
      "Attestors sign the chain's blocks, sources relay them to the replicas as checkpoints, keepers claim each new block, " +
        "and watchers check every claim against their indexes.",
    ),
  );
}

/** @param {Health["links"][number]} link */
function renderLink({ name, state, detail, members, spareCount }) {
  const title = createElement("b", {}, name[0].toUpperCase() + name.slice(1));
  const margin = members.length > 0 && state !== "LINK_STATE_FAILED" ? ` Further failures that it survives: ${spareCount}.` : "";
  const failures = members.filter(({ problem }) => problem).map((member) => `${member.name}: ${member.problem}`);
  return createElement(
    "div",
    { "data-key": name, class: "link" },
    createElement("p", {}, title, " ", createBadge(state.replace("LINK_STATE_", "")), ` ${detail}${margin}`),
    failures.length > 0 ? createList(failures) : "",
  );
}
