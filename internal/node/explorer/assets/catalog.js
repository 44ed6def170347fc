/** @import { ChainEvent, Filter } from "../messages.js" */

/** @typedef {{ name: string, description: string, date: string, exclusions: string[], filter: Filter }} Policy */

/** @type {{ policies: Policy[], eventNames: Record<string, string> }} */
const catalog = await (await fetch(new URL("catalog.json", import.meta.url))).json();

/** The built-in policies of the registry's chain. */
export const { policies } = catalog;

/** The events of the built-in policies that do not count against a wallet. @type {Record<string, string | undefined>} */
export const activityNames = { borrows: "borrow", repayments: "repayment" };

/** Returns each term as its contract, topic 0 and slot, joined by spaces. @param {Filter} filter */
export function listTerms({ clauses }) {
  return clauses.flatMap(({ contracts, topic0s, slots }) =>
    contracts.flatMap((contract) =>
      topic0s.flatMap((topic0) => (slots.length > 0 ? slots : [""]).map((slot) => `${contract} ${topic0} ${slot}`)),
    ),
  );
}

/** @param {Filter} filter @param {ChainEvent} event */
export function hasEventType(filter, { contract, topics }) {
  return filter.clauses.some(({ contracts, topic0s }) => contracts.includes(contract) && topic0s.includes(topics[0]));
}

/** @param {Filter} filter */
export function nameFilter(filter) {
  const clauses = JSON.stringify(filter.clauses);
  const termCount = listTerms(filter).length;
  return (
    policies.findLast((policy) => JSON.stringify(policy.filter.clauses) === clauses)?.name ??
    `${termCount} event ${termCount === 1 ? "type" : "types"}`
  );
}

/** @param {ChainEvent} event */
export function nameEvent(event) {
  const topic0 = event.topics?.[0];
  const name = catalog.eventNames[`${event.contract} ${topic0}`] ?? `${topic0?.slice(0, 10)}…`;
  return name + describeMark(name, event);
}

/** Returns the suffix for the event's EventMark, as policy/marks.go defines it. @param {string} name @param {ChainEvent} event */
function describeMark(name, { topics, dataPrefix }) {
  if (name === "Compound v2 RepayBorrow" && dataPrefix.slice(2, 66) !== dataPrefix.slice(66, 130))
    return " (paid by a liquidator or another account)";
  return name === "crvUSD Liquidate" && topics[1] === topics[2] ? " (closed by the borrower)" : "";
}
