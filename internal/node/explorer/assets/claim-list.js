/** @import { RequestOf, SealedClaim } from "../messages.js" */
import { callRegistry, fetchBlockTimes } from "./api.js";
import { nameFilter } from "./catalog.js";
import { createSubjectLink, describeBond, getClaimState } from "./claim.js";
import {
  createBadge,
  createElement,
  createLink,
  createNote,
  createPager,
  createSection,
  createTable,
  formatHeights,
  formatInteger,
  formatTimestamp,
} from "./elements.js";
import { buildRoute, getPagingParameter, getRoute } from "./route.js";

const pageSize = 10;

/** The conditions of ListClaims for each choice of the status filter. @type {Record<string, RequestOf<"ListClaims">>} */
export const statusConditions = {
  All: {},
  Open: { status: "CLAIM_STATUS_OPEN" },
  Final: { status: "CLAIM_STATUS_FINAL", hasLateEvidence: false },
  Refuted: { status: "CLAIM_STATUS_REFUTED" },
  Disproved: { hasLateEvidence: true },
  Void: { status: "CLAIM_STATUS_VOID", hasLateEvidence: false },
};

/**
 * Lists the claims that meet conditions and the route's status filter, newest first.
 * @param {RequestOf<"ListClaims">} conditions
 * @param {(sealed: SealedClaim) => string} [describeUse] Says whether a claim counts. It replaces the column of wallets.
 */
export async function renderClaimList(conditions, describeUse) {
  const choices = Object.entries(statusConditions);
  const [selectedName, statusCondition] = choices.find(([name]) => name === getRoute().parameters.get("status")) ?? choices[0];
  const fromSequence = getPagingParameter("from");
  const page = await callRegistry("ListClaims", { ...conditions, ...statusCondition, newestFirst: true, fromSequence, pageSize });
  const claims = page.claims;
  const { timestamps } = await fetchBlockTimes(claims.map(({ checkpoint }) => checkpoint.height));
  const rows = claims.map((sealed) => [
    createLink(`/claim/${sealed.sequence}`, `Claim ${sealed.sequence}`),
    createBadge(getClaimState(sealed)),
    formatTimestamp(timestamps.get(sealed.checkpoint.height)),
    (describeUse ?? createSubjectLink)(sealed),
    nameFilter(sealed.claim.scope.filter),
    formatHeights(sealed.claim.scope),
    formatInteger(sealed.claim.memberCount),
    describeBond(sealed),
  ]);
  const filterLinks = choices.map(([name]) =>
    createElement(
      "a",
      { href: `#${buildRoute({ status: name, from: "0" })}`, "aria-current": String(name === selectedName) },
      name,
    ),
  );
  const hasOlderPage = page.nextSequence !== "0";
  return createSection(
    "Claims",
    createElement("nav", { "aria-label": "Status filter" }, ...filterLinks),
    createTable(
      ["Claim", "Status", "Made", describeUse ? "Counts?" : "Wallet", "Policy", "Blocks", "Events", "Bond"],
      rows,
      hasOlderPage ? `None on this page, which ends above claim ${page.nextSequence}. Older claims may match.` : "None.",
    ),
    rows.length > 0 ? createNote("Times are those of the latest block when the claim was made.") : "",
    createPager({
      Newest: fromSequence !== "0" && buildRoute({ from: "0" }),
      Older: hasOlderPage && buildRoute({ from: page.nextSequence }),
    }),
  );
}
