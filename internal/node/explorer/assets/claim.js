/** @import { Message } from "./api.js" */
import { callRegistry, listEntries } from "./api.js";
import { nameEvent, nameFilter } from "./catalog.js";
import {
  createBadge,
  createCode,
  createElement,
  createFields,
  createLink,
  createNote,
  createPager,
  createSection,
  createTable,
  formatDuration,
  formatHeights,
  formatInteger,
  formatTimestamp,
} from "./elements.js";

const memberPageSize = 25;

/** @param {string} key A claim id or sequence number. @param {URLSearchParams} parameters */
export async function renderClaim(key, parameters) {
  const { claim: sealed } = await callRegistry("GetClaim", /^\d+$/.test(key) ? { sequence: key } : { claimId: key });
  const { scope, authorization, bond, windowMs } = sealed.claim;
  const statement = createFields({
    Id: createCode(sealed.claimId),
    Wallet: createWalletLink(scope),
    Filter: nameFilter(scope.filter),
    Heights: `${formatHeights(scope)} (${formatTimestamp(sealed.throughTimestamp)})`,
    Bond: formatInteger(bond) + (sealed.settlement ? "" : `, of which a refutation burns ${formatInteger(sealed.burnIfRefuted)}`),
    "Bonded by": createCode(authorization.account),
    Window: formatDuration(windowMs),
    Sealed: `at commit index ${formatInteger(sealed.sealIndex)}`,
  });
  const omittedEvent = sealed.settlement?.omission?.event;
  return [
    createElement("h1", {}, `Claim ${sealed.sequence} `, createBadge(sealed.status)),
    createSection("Statement", statement),
    sealed.settlement ? renderSettlement(sealed) : renderWindow(sealed),
    ...(omittedEvent ? [createSection("Omitted event", createEventFields(omittedEvent))] : []),
    await renderMembers(sealed, Number(parameters.get("offset"))),
  ];
}

/** @param {Message} sealed */
function renderWindow(sealed) {
  const elapsedMs = sealed.claim.windowMs - (sealed.remainingWindowMs ?? 0);
  const text = sealed.awaitingSweep
    ? `The window has elapsed. The claim awaits the sweep of ${listEntries(sealed.laggingWatchers).join(", ")}.`
    : `${formatDuration(sealed.remainingWindowMs)} left on the challenge clock, which runs only while a quorum accepts refutations.`;
  return createSection(
    "Challenge window",
    createElement("progress", { max: sealed.claim.windowMs, value: String(elapsedMs) }),
    createNote(text),
  );
}

/** @param {Message} sealed */
function renderSettlement({ settlement, hasLateEvidence }) {
  const amounts = settlement.omission
    ? {
        Refuter: createCode(settlement.payee),
        Paid: formatInteger(settlement.paidAmount),
        Burned: formatInteger(settlement.burnedAmount),
      }
    : { Returned: formatInteger(settlement.returnedAmount) };
  return createSection(
    "Settlement",
    createFields({
      Settled: `at commit index ${formatInteger(settlement.commitIndex)}`,
      ...amounts,
      "Late evidence": hasLateEvidence ? "An omission was proven after settlement, so the claim is not coverage." : undefined,
    }),
  );
}

/** @param {Message} sealed @param {number} offset */
async function renderMembers(sealed, offset) {
  const page = await callRegistry("ListMembers", { claimId: sealed.claimId, offset, limit: memberPageSize });
  const rows = listEntries(page.members).map((member, index) => {
    const { height, txIndex, logIndex } = member.position;
    return [
      ...[offset + index, height, txIndex, logIndex].map((value) => formatInteger(value)),
      createCode(member.contract),
      nameEvent(member),
    ];
  });
  const route = `/claim/${sealed.sequence}?offset=`;
  return createSection(
    `Members (${formatInteger(page.memberCount)})`,
    createTable(
      ["Index", "Height", "Transaction", "Log", "Contract", "Event"],
      rows,
      "The claim states that its scope has no event.",
    ),
    createPager({
      Previous: offset > 0 && route + Math.max(0, offset - memberPageSize),
      Next: offset + memberPageSize < page.memberCount && route + (offset + memberPageSize),
    }),
  );
}

/** @param {Message} event */
export function createEventFields(event) {
  const { height, txIndex, logIndex } = event.position;
  return createFields({
    Event: nameEvent(event),
    Position: `height ${formatInteger(height)}, transaction ${formatInteger(txIndex)}, log ${formatInteger(logIndex)}`,
    Contract: createCode(event.contract),
    Topics: createCode(event.topics.join("\n")),
    Data: event.dataLength ? createCode(event.dataPrefix.slice(2).replace(/.{1,64}/g, "0x$&\n")) : undefined,
  });
}

/** @param {Message[]} claims */
export function createClaimTable(claims) {
  const rows = claims.map(({ sequence, status, claim }) => [
    createLink(`/claim/${sequence}`, sequence),
    createBadge(status),
    createWalletLink(claim.scope),
    nameFilter(claim.scope.filter),
    formatHeights(claim.scope),
    formatInteger(claim.memberCount),
    formatInteger(claim.bond),
  ]);
  return createTable(["Claim", "Status", "Wallet", "Filter", "Heights", "Members", "Bond"], rows);
}

/** @param {Message} scope */
function createWalletLink({ subject }) {
  return subject ? createLink(`/wallet/${subject}`, createCode(subject)) : "any";
}
