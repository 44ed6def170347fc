// The lender's policy and minimums. They last across searches and visits, and a wallet's URL repeats them for sharing.
// The values in a URL that came from elsewhere apply to that page only.
//
// A browser keeps separate storage for each replica. So each value is stored with the time of its last edit, a link to another
// replica carries both, and the later edit of each field wins. All the times come from this browser's clock.
import { isUint64 } from "./api.js";
import { policies } from "./catalog.js";
import { createElement, formatTimestamp } from "./elements.js";
import { buildRoute, getRoute } from "./route.js";

/** @typedef {ReturnType<typeof parseRequirements>} Requirements */

const storageKey = "bcr-requirements";

/** The route parameter that takes the lender's own values to another replica. */
const transferParameter = "own";

/** The defaults are those of `bcr verdict`. @type {Record<string, string>} */
const defaults = {
  policy: "never-liquidated",
  minBond: "0",
  maxAgeHours: "24",
  minWindowHours: "0",
  lookbackDays: "0",
  firstHeight: "0",
};
const fieldNames = Object.keys(defaults);
/** The values that apply to the current page. */
let fields = defaults;

export const requirementsForm = /** @type {HTMLFormElement} */ (document.querySelector("#requirements"));
requirementsForm.policy.append(...policies.map(({ name }) => createElement("option", {}, name)));
export const linkNotice = /** @type {HTMLFormElement} */ (document.querySelector("#link-requirements"));
const unsetNotice = /** @type {HTMLElement} */ (document.querySelector("#unset-requirements"));

/** @param {URLSearchParams | FormData} parameters @param {Record<string, string>} fallbacks */
function readFields(parameters, fallbacks) {
  return Object.fromEntries(fieldNames.map((name) => [name, String(parameters.get(name) ?? fallbacks[name]).trim()]));
}

/** Returns only the values that the lender has set, and the times of those edits. */
function getStoredFields() {
  return new URLSearchParams(localStorage.getItem(storageKey) ?? "");
}

function getOwnFields() {
  return readFields(getStoredFields(), defaults);
}

/** Returns the Unix time in milliseconds, or 0 if edits has none. @param {URLSearchParams} edits @param {string} name */
function getEditTimeMs(edits, name) {
  return Number(edits.get(`${name}Time`)) || 0;
}

/** Stores one field, because another tab may have set the others. @param {string} name @param {string} value @param {number} timeMs */
function storeEdit(name, value, timeMs) {
  const stored = getStoredFields();
  stored.set(name, value);
  stored.set(`${name}Time`, String(timeMs));
  localStorage.setItem(storageKey, String(stored));
}

/** Returns the values of the current page that are not the lender's own, and undefined for the others. */
function getLinkFields() {
  const ownFields = getOwnFields();
  return Object.fromEntries(fieldNames.map((name) => [name, fields[name] === ownFields[name] ? undefined : fields[name]]));
}

/** Selects the values for the current route, and shows the form on the pages that it applies to. */
export function loadRequirements() {
  const { page, parameters } = getRoute();
  const ownFields = getOwnFields();
  // After Back, a URL that repeated the lender's own values may be outdated, but it is not another person's link.
  fields = history.state?.hasOwnRequirements ? ownFields : readFields(parameters, ownFields);
  const stored = getStoredFields();
  const differences = [];
  for (const name of fieldNames) {
    const input = requirementsForm[name];
    if (input.value.trim() !== ownFields[name]) input.value = ownFields[name];
    if (fields[name] !== ownFields[name])
      differences.push(
        `${input.labels[0].firstChild.data}${fields[name]} (${stored.size > 0 ? "yours" : "default"}: ${ownFields[name]})`,
      );
  }
  requirementsForm.hidden = page === "claim" || page === "series" || policies.length === 0;
  unsetNotice.hidden = fieldNames.some((name) => name !== "policy" && stored.has(name));
  const editTimeMs = Math.max(...fieldNames.map((name) => getEditTimeMs(stored, name)));
  requirementsForm.editTime.value = editTimeMs > 0 ? `of ${formatTimestamp(Math.floor(editTimeMs / 1000))}` : "";
  linkNotice.hidden = differences.length === 0;
  linkNotice.differences.value = differences.join(", ");
  const url = location.hash ? `#${buildRoute(page === "wallet" ? fields : getLinkFields())}` : undefined;
  history.replaceState({ ...history.state, hasOwnRequirements: linkNotice.hidden }, "", url);
}

/** Makes changes, or else all the link's values, the lender's own, and applies the lender's to the current page. */
export function saveRequirements(changes = fields) {
  // An edit follows the one that it replaces, also after the clock was set back.
  for (const [name, value] of Object.entries(changes))
    storeEdit(name, value, Math.max(Date.now(), getEditTimeMs(getStoredFields(), name) + 1));
  history.replaceState({ ...history.state, hasOwnRequirements: true }, "");
  loadRequirements();
}

/** Returns the current route with the lender's own values, for a link to another replica. */
export function buildTransferRoute() {
  return buildRoute({ ...getLinkFields(), [transferParameter]: String(getStoredFields()) });
}

/** Reports whether the route is one of buildTransferRoute. */
export function isTransferRoute() {
  return getRoute().parameters.has(transferParameter);
}

/**
 * Merges the values of buildTransferRoute with the stored ones if the lender followed that link on another replica. From
 * anywhere else, they are the values of an ordinary link.
 * @param {boolean} isFromReplica
 */
export function receiveRequirements(isFromReplica) {
  const { parameters } = getRoute();
  const transferred = parameters.get(transferParameter);
  if (transferred === null) return;
  const edits = new URLSearchParams(transferred);
  if (isFromReplica) storeLaterEdits(edits);
  const received = isFromReplica ? getOwnFields() : readFields(edits, defaults);
  history.replaceState(null, "", `#${buildRoute({ ...readFields(parameters, received), [transferParameter]: undefined })}`);
}

/** @param {URLSearchParams} edits */
function storeLaterEdits(edits) {
  for (const name of fieldNames) {
    const [value, timeMs] = [edits.get(name), getEditTimeMs(edits, name)];
    if (value !== null && timeMs >= getEditTimeMs(getStoredFields(), name)) storeEdit(name, value, timeMs);
  }
}

export function parseRequirements() {
  if (policies.length === 0) throw new Error("This registry's chain has no built-in policy. Use bcr verdict --policy FILE.");
  const policy = policies.find(({ name }) => name === fields.policy);
  if (!policy) throw new Error(`“${fields.policy}” is not a built-in policy of this registry's chain. Choose one above.`);
  const minWindowMs = parseDuration("Minimum window", fields.minWindowHours, "hours");
  const maxAgeMs = parseDuration("Maximum age", fields.maxAgeHours, "hours");
  const lookbackMs = parseDuration("Lookback", fields.lookbackDays, "days");
  if (minWindowMs >= maxAgeMs) throw new Error("Maximum age must exceed the minimum window, or no wallet could be CLEAN.");
  const minBond = parseInteger("Minimum bond", fields.minBond);
  return { policy, minBond, minWindowMs, maxAgeMs, lookbackMs, firstHeight: parseInteger("First block", fields.firstHeight) };
}

/** @param {string} label @param {string} text */
function parseInteger(label, text) {
  if (!isUint64(text)) throw new Error(`${label} must be a whole number of at most 19 digits, such as 1000, not “${text}”.`);
  return text;
}

/** Returns milliseconds. @param {string} label @param {string} text @param {"hours" | "days"} unit */
function parseDuration(label, text, unit) {
  if (!/^\d{1,6}(\.\d*)?$/.test(text)) throw new Error(`${label} must be a number of ${unit}, such as 24 or 0.5, not “${text}”.`);
  return Math.round(Number(text) * (unit === "days" ? 86_400_000 : 3_600_000));
}
