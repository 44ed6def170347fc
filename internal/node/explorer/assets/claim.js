/** @import { ChainEvent, SealedClaim } from "../messages.js" */
import { callRegistry, fetchBlockTimes, isUint64 } from "./api.js";
import { formatAmounts, nameEvent, nameFilter } from "./catalog.js";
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
import { buildRoute, createKeyError, getPagingParameter, getRoute } from "./route.js";

const memberPageSize = 25;

/** @type {Record<string, string>} */
const explanations = {
  OPEN: "This claim says that it lists every matching event in its blocks. Anyone can still refute it by proving an omission.",
  FINAL: "Nobody proved an omission during this claim's challenge window, so its bond was returned.",
  REFUTED: "This claim is false: it omitted an event. Its bond was lost, and it does not count.",
  DISPROVED: "This claim is false and does not count. An omission was proven after its bond had been returned.",
  VOID: "The operator revoked the blocks behind this claim. Its bond was returned, and it does not count.",
};

/** Returns the claim's status without its prefix, or DISPROVED. @param {SealedClaim} sealed @returns {string} */
export function getClaimState({ status, hasLateEvidence }) {
  return hasLateEvidence && status !== "CLAIM_STATUS_REFUTED" ? "DISPROVED" : status.replace("CLAIM_STATUS_", "");
}

/** @param {SealedClaim} sealed */
export function getOmittedEvent({ settlement, lateEvidence }) {
  return /** @type {ChainEvent | undefined} */ ((settlement?.omission ?? lateEvidence)?.event);
}

/** @param {SealedClaim} sealed */
export function describeBond({ claim, settlement }) {
  if (!settlement) return `${formatInteger(claim.bond)} at stake`;
  return `${formatInteger(claim.bond)} ${settlement.omission ? "lost" : "returned"}`;
}

/** @param {string} key A claim id or sequence number. */
async function fetchClaim(key) {
  const isSequence = isUint64(key) && key !== "0";
  if (!isSequence && !/^0x[\da-fA-F]{64}$/.test(key)) throw createKeyError(key);
  const response = await callRegistry("GetClaim", isSequence ? { sequence: key } : { claimId: key }).catch((error) => {
    throw error.cause === "not_found" ? new Error(`This registry has no claim ${key}. Check it for a typing error.`) : error;
  });
  return response.claim;
}

/** @param {string} key */
export async function renderClaim(key) {
  const sealed = await fetchClaim(key);
  const { scope, authorization, windowMs, memberCount } = sealed.claim;
  const { parameters } = getRoute();
  const linked = parameters.has("height") ? await findLinkedMember(sealed) : undefined;
  const linkedOffset = linked ? linked.index - (linked.index % memberPageSize) : 0;
  const offset = parameters.has("offset") ? Number(getPagingParameter("offset")) : linkedOffset;
  const [{ timestamps }, members] = await Promise.all([
    fetchBlockTimes([sealed.checkpoint.height]),
    renderMembers(sealed, Math.min(offset, Math.max(0, memberCount - 1)), linked?.index),
  ]);
  const statement = createFields({
    Id: createCode(sealed.claimId),
    Wallet: createSubjectLink(sealed, scope.subject),
    Policy: nameFilter(scope.filter),
    Blocks: `${formatHeights(scope)} (${formatTimestamp(sealed.throughTimestamp)})`,
    Bond:
      describeBond(sealed) + (sealed.settlement ? "" : `, of which a refutation burns ${formatInteger(sealed.burnIfRefuted)}`),
    "Bonded by": createCode(authorization.account),
    Window: formatDuration(windowMs),
    Made: `${formatTimestamp(timestamps.get(sealed.checkpoint.height))} (chain time), at commit index ${formatInteger(sealed.sealIndex)}`,
  });
  const state = getClaimState(sealed);
  const omittedEvent = getOmittedEvent(sealed);
  return [
    createElement("h1", {}, `Claim ${sealed.sequence} `, createBadge(state)),
    createElement("p", {}, explanations[state]),
    ...(linked ? [createSection(`The wallet's event: number ${linked.index + 1}`, createEventFields(linked.member))] : []),
    ...(omittedEvent ? [createSection("Omitted event", createEventFields(omittedEvent))] : []),
    sealed.settlement ? renderSettlement(sealed.settlement) : renderWindow(sealed),
    createSection("Statement", statement),
    members,
  ];
}

/** @param {SealedClaim} sealed */
function renderWindow(sealed) {
  const elapsedMs = Number(sealed.claim.windowMs) - Number(sealed.remainingWindowMs);
  const text = sealed.awaitingSweep
    ? `The window has elapsed. The claim waits for these watchers to check it: ${sealed.laggingWatchers.join(", ")}.`
    : `${formatDuration(sealed.remainingWindowMs)} left on the challenge clock, which runs only while a quorum accepts refutations.`;
  return createSection(
    "Challenge window",
    createElement("progress", { max: sealed.claim.windowMs, value: String(elapsedMs) }),
    createNote(text),
  );
}

/** @param {NonNullable<SealedClaim["settlement"]>} settlement */
function renderSettlement(settlement) {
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
    }),
  );
}

/** Searches the members, which are in order of position, for the route's height and log index. @param {SealedClaim} sealed */
async function findLinkedMember({ claimId, claim }) {
  const [height, logIndex] = ["height", "log"].map((name) => Number(getPagingParameter(name)));
  /** @param {ChainEvent} member */
  const comparePosition = ({ position }) => Number(position.height) - height || position.logIndex - logIndex;
  for (let low = 0, high = Math.ceil(claim.memberCount / memberPageSize); low < high;) {
    const middle = (low + high) >> 1;
    const { members } = await callRegistry("ListMembers", { claimId, offset: middle * memberPageSize, limit: memberPageSize });
    const index = members.findIndex((member) => comparePosition(member) === 0);
    if (index >= 0) return { index: middle * memberPageSize + index, member: members[index] };
    if (comparePosition(members[0]) > 0) high = middle;
    else low = middle + 1;
  }
  return undefined;
}

/** @param {number} offset @param {number} memberCount */
function createPageForm(offset, memberCount) {
  const pageCount = Math.ceil(memberCount / memberPageSize);
  if (pageCount < 2) return "";
  const value = String(Math.floor(offset / memberPageSize) + 1);
  const input = createElement("input", { name: "page", type: "number", min: "1", max: String(pageCount), value, required: "" });
  return createElement(
    "form",
    { "data-key": value },
    createElement("label", {}, "Page ", input, ` of ${pageCount} `),
    createElement("button", {}, "Go"),
  );
}

/** @param {HTMLFormElement} form A result of createPageForm. */
export function openMemberPage(form) {
  location.hash = buildRoute({ offset: String((form.page.valueAsNumber - 1) * memberPageSize) });
}

/** @param {SealedClaim} sealed @param {number} offset @param {number} [linkedIndex] */
async function renderMembers(sealed, offset, linkedIndex) {
  const page = await callRegistry("ListMembers", { claimId: sealed.claimId, offset, limit: memberPageSize });
  const rows = page.members.map((member, index) => {
    const { height, txIndex, logIndex } = member.position;
    const label = `${offset + index + 1}. ${nameEvent(member)}`;
    return [
      offset + index === linkedIndex ? createElement("mark", {}, `${label} (the wallet's)`) : label,
      ...[height, txIndex, logIndex].map((value) => formatInteger(value)),
      createCode(member.contract),
    ];
  });
  return createSection(
    `Listed events (${formatInteger(page.memberCount)})`,
    createTable(["Event", "Block", "Transaction", "Log", "Contract"], rows, "The claim lists no event."),
    createPager({
      Previous: offset > 0 && buildRoute({ offset: String(Math.max(0, offset - memberPageSize)) }),
      Next: offset + memberPageSize < page.memberCount && buildRoute({ offset: String(offset + memberPageSize) }),
    }),
    createPageForm(offset, page.memberCount),
  );
}

/** @param {ChainEvent} event */
function createEventFields(event) {
  const { height, txIndex, logIndex } = event.position;
  return createFields({
    Event: nameEvent(event),
    Amounts: formatAmounts(event),
    Position: `block ${formatInteger(height)}, transaction ${formatInteger(txIndex)}, log ${formatInteger(logIndex)}`,
    Contract: createCode(event.contract),
    Topics: createCode(event.topics.join("\n")),
    Data: event.dataLength ? createCode(event.dataPrefix.slice(2).replace(/.{1,64}/g, "0x$&\n")) : undefined,
  });
}

/** @param {SealedClaim} sealed @param {string} [label] The default is the abbreviated wallet. */
export function createSubjectLink({ claim, seriesId }, label) {
  const { subject } = claim.scope;
  if (subject) return createLink(`/wallet/${subject}`, createCode(label ?? `${subject.slice(0, 8)}…${subject.slice(-6)}`));
  return seriesId !== "0" ? createLink(`/series/${seriesId}`, `all (series ${seriesId})`) : "none";
}
