import { renderClaim } from "./claim.js";
import { renderOverview } from "./overview.js";
import { renderWallet } from "./wallet.js";

const refreshIntervalMs = 2000;

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const errorBanner = /** @type {HTMLElement} */ (document.querySelector("#error"));

/** Counts navigations, so that a response for an earlier route is dropped. */
let navigationCount = 0;

function renderRoute() {
  const route = new URL(location.hash.slice(1), location.origin);
  const [, page, key] = route.pathname.split("/");
  if (page === "wallet") return renderWallet(key, route.searchParams);
  if (page === "claim") return renderClaim(key, route.searchParams);
  return renderOverview(route.searchParams);
}

/**
 * Replaces only the sections that changed, which keeps a form's input and selected text.
 * @param {HTMLElement[]} sections
 */
function updateSections(sections) {
  sections.forEach((section, index) => {
    const current = main.children[index];
    if (!current) main.append(section);
    else if (!current.isEqualNode(section)) current.replaceWith(section);
  });
  while (main.children.length > sections.length) main.lastChild?.remove();
}

/** Shows the current route until the next navigation. A failed refresh leaves no stale verdict on the page. */
async function followRoute() {
  const navigation = ++navigationCount;
  main.replaceChildren();
  while (navigation === navigationCount) {
    const result = await renderRoute().catch((error) => new Error(error.message));
    if (navigation !== navigationCount) return;
    errorBanner.hidden = !(result instanceof Error);
    errorBanner.textContent = result instanceof Error ? result.message : "";
    updateSections(result instanceof Error ? [] : result);
    // A hidden tab gets no animation frame, so it stops polling.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), refreshIntervalMs));
  }
}

document.addEventListener("submit", (event) => {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  const fields = new URLSearchParams([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));
  const query = fields.get("query");
  if (query === null) location.hash = `${location.hash.split("?")[0]}?${fields}`;
  else location.hash = `/${/^(\d+|0x\w{64})$/i.test(query) ? "claim" : "wallet"}/${encodeURIComponent(query)}`;
});
window.addEventListener("hashchange", followRoute);
followRoute();
