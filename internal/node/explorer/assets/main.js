import { UnavailableError } from "./api.js";
import { unpinChains } from "./chains.js";
import { openMemberPage, renderClaim } from "./claim.js";
import { createElement, createNote } from "./elements.js";
import { renderOverview } from "./overview.js";
import { patchChildren } from "./patch.js";
import { fetchReplicaStatus, isReferrerReplica, renderOutage } from "./replicas.js";
import {
  isTransferRoute,
  linkNotice,
  loadRequirements,
  receiveRequirements,
  requirementsForm,
  saveRequirements,
} from "./requirements.js";
import { getRoute } from "./route.js";
import { renderSeries } from "./series.js";
import { renderWallet } from "./wallet.js";

const refreshIntervalMs = 2000;

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const searchForm = /** @type {HTMLFormElement} */ (document.querySelector("#search"));

/** Counts navigations, so that a response for an earlier route is dropped. */
let navigationCount = 0;
/** The page, key and requirements that the content of main is about. */
let shownSubject = "";

async function renderRoute() {
  const { page, key } = getRoute();
  try {
    const status = await fetchReplicaStatus();
    if (page === "wallet") return await renderWallet(key);
    if (page === "claim") return await renderClaim(key);
    if (page === "series") return await renderSeries(key);
    return await renderOverview(status);
  } catch (error) {
    if (error instanceof UnavailableError) return [renderOutage(error.message)];
    return [createElement("div", { role: "alert" }, /** @type {Error} */ (error).message)];
  }
}

/** Shows the current route until the next navigation. A verdict is removed at once if its wallet or requirements change. */
async function followRoute() {
  const navigation = ++navigationCount;
  const { page, key } = getRoute();
  const subject = JSON.stringify([page, key, ...new FormData(requirementsForm), linkNotice.differences.value]);
  let savedScrollY = subject === shownSubject ? undefined : history.state?.scrollY;
  if (subject !== shownSubject) main.replaceChildren(createNote("Loading…"));
  shownSubject = subject;
  while (navigation === navigationCount) {
    const sections = await renderRoute();
    if (navigation !== navigationCount) return;
    patchChildren(main, sections);
    if (savedScrollY) scrollTo(0, savedScrollY);
    savedScrollY = undefined;
    main.classList.remove("outdated");
    // A hidden tab gets no animation frame, so it stops polling.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), refreshIntervalMs));
  }
}

/** Shows the current route under the stored requirements, which another tab may have changed. */
function reloadRoute() {
  receiveRequirements(false);
  loadRequirements();
  followRoute();
}

searchForm.addEventListener("submit", () => {
  const query = searchForm.query.value.trim();
  location.hash = `/${/^(\d+|0x\w{53,})$/i.test(query) ? "claim" : "wallet"}/${encodeURIComponent(query)}`;
});
requirementsForm.addEventListener("input", ({ target }) => {
  const { name, value } = /** @type {HTMLInputElement} */ (target);
  saveRequirements({ [name]: value.trim() });
  followRoute();
});
linkNotice.addEventListener("submit", ({ submitter }) => {
  saveRequirements(submitter === linkNotice.keep ? undefined : {});
  followRoute();
});
main.addEventListener("submit", ({ target }) => {
  const form = /** @type {HTMLFormElement} */ (target);
  if (form.id !== "unpin-chains") return openMemberPage(form);
  unpinChains();
  followRoute();
});
document.addEventListener("submit", (event) => event.preventDefault());
// After a reload the content arrives too late for the browser to restore the position.
document.addEventListener("scrollend", () => history.replaceState({ ...history.state, scrollY }, ""));
const initialHash = location.hash;
if (isTransferRoute() && (await isReferrerReplica()) && location.hash === initialHash) receiveRequirements(true);
document.addEventListener("visibilitychange", () => {
  main.classList.add("outdated");
  if (!document.hidden) reloadRoute();
});
window.addEventListener("hashchange", ({ oldURL, newURL }) => {
  if (oldURL.split("?")[0].replace(/#\/$/, "") !== newURL.split("?")[0].replace(/#\/$/, "")) scrollTo(0, 0);
  reloadRoute();
});
window.addEventListener("storage", reloadRoute);
reloadRoute();
