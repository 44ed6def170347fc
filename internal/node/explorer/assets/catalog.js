/** @import { Message } from "./api.js" */
import { listEntries } from "./api.js";

/** @type {{ filters: Record<string, Message>, eventNames: Record<string, string> }} */
const catalog = await (await fetch(new URL("catalog.json", import.meta.url))).json();

export const policyNames = Object.keys(catalog.filters);

/** @param {Message} filter */
export function nameFilter(filter) {
  const clauses = JSON.stringify(filter.clauses);
  const termCount = listEntries(filter.clauses).reduce(
    (sum, clause) => sum + clause.contracts.length * (clause.slots?.length || 1),
    0,
  );
  return (
    policyNames.find((name) => JSON.stringify(catalog.filters[name].clauses) === clauses) ??
    `${termCount} ${termCount === 1 ? "term" : "terms"}`
  );
}

/** @param {Message} event */
export function nameEvent(event) {
  const topic0 = event.topics?.[0];
  return catalog.eventNames[`${event.contract} ${topic0}`] ?? `${topic0?.slice(0, 10)}…`;
}
