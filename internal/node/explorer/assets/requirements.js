// The lender's policy and minimums. They last across searches and visits, and a wallet's URL repeats them.
import { isUint64 } from "./api.js";
import { policies } from "./catalog.js";
import { createElement } from "./elements.js";
import { buildRoute, getRoute } from "./route.js";

/** @typedef {ReturnType<typeof parseRequirements>} Requirements */

const storageKey = "bcr-requirements";

/** The defaults are those of `bcr verdict`. @type {Record<string, string>} */
const fields = {
  policy: "never-liquidated",
  minBond: "0",
  maxAgeHours: "24",
  minWindowHours: "0",
  firstHeight: "0",
  ...Object.fromEntries(new URLSearchParams(localStorage.getItem(storageKey) ?? "")),
};

export const requirementsForm = /** @type {HTMLFormElement} */ (document.querySelector("#requirements"));
requirementsForm.policy.append(...policies.map(({ name }) => createElement("option", {}, name)));

/** Takes the values in the route's parameters, and shows the form on the pages that it applies to. */
export function loadRequirements() {
  const { page, parameters } = getRoute();
  for (const name of Object.keys(fields)) {
    fields[name] = parameters.get(name) ?? fields[name];
    requirementsForm[name].value = fields[name];
  }
  requirementsForm.hidden = page === "claim" || page === "series" || policies.length === 0;
  updateWalletUrl();
}

export function saveRequirements() {
  for (const name of Object.keys(fields)) fields[name] = requirementsForm[name].value.trim();
  localStorage.setItem(storageKey, String(new URLSearchParams(fields)));
  updateWalletUrl();
}

function updateWalletUrl() {
  if (getRoute().page === "wallet") history.replaceState(history.state, "", `#${buildRoute(fields)}`);
}

export function parseRequirements() {
  if (policies.length === 0) throw new Error("This registry's chain has no built-in policy. Use bcr verdict --policy FILE.");
  const policy = policies.find(({ name }) => name === fields.policy);
  if (!policy) throw new Error(`“${fields.policy}” is not a built-in policy of this registry's chain. Choose one above.`);
  const minWindowMs = parseHours("Minimum window", fields.minWindowHours);
  const maxAgeMs = parseHours("Maximum age", fields.maxAgeHours);
  if (minWindowMs >= maxAgeMs) throw new Error("Maximum age must exceed the minimum window, or no wallet could be CLEAN.");
  const minBond = parseInteger("Minimum bond", fields.minBond);
  return { policy, minBond, minWindowMs, maxAgeMs, firstHeight: parseInteger("First block", fields.firstHeight) };
}

/** @param {string} label @param {string} text */
function parseInteger(label, text) {
  if (!isUint64(text)) throw new Error(`${label} must be a whole number of at most 19 digits, such as 1000, not “${text}”.`);
  return text;
}

/** Returns milliseconds. @param {string} label @param {string} text */
function parseHours(label, text) {
  if (!/^\d{1,6}(\.\d*)?$/.test(text)) throw new Error(`${label} must be a number of hours, such as 24 or 0.5, not “${text}”.`);
  return Math.round(Number(text) * 3_600_000);
}
