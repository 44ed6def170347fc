// Detects incomplete responses. A proxy can relay a part of a body as the whole, and Protobuf that ends at a field boundary still decodes.
import { isMessage } from "@bufbuild/protobuf";
import {
  CertifyBookResponseSchema,
  CertifySummaryResponseSchema,
  CertifyVerdictResponseSchema,
  MergeBooksResponseSchema,
} from "./generated/bcr/v1/certificate_pb.js";
import {
  type BatchGetVerdictsRequest,
  type BatchGetVerdictsResponse,
  BatchGetVerdictsResponseSchema,
  GetBlockTimesResponseSchema,
  GetClaimResponseSchema,
  GetHistoryResponseSchema,
  GetSummariesResponseSchema,
  GetVerdictResponseSchema,
  ListMembersResponseSchema,
  ListRequiredMembersResponseSchema,
  ListVerdictClaimsResponseSchema,
  PlanClaimsResponseSchema,
} from "./generated/bcr/v1/registry_pb.js";
import { addressLength, listOutlineIndexes } from "./outlines.js";

/** Throws if the message response is incomplete, or does not match the message request. */
export function checkResponse(request: object, response: unknown): void {
  const {
    wallets = [],
    packedWallets = [],
    heights = [],
    outline,
  } = request as Partial<BatchGetVerdictsRequest> & { heights?: bigint[] };
  if (isMessage(response, BatchGetVerdictsResponseSchema) && outline) {
    checkOutlines(wallets.length + packedWallets.length / addressLength, response);
  } else if (isMessage(response, BatchGetVerdictsResponseSchema)) {
    checkVerdictBatch(wallets, response.verdicts);
  } else if (isMessage(response, CertifyBookResponseSchema)) {
    checkVerdictBatch(wallets, response.verdicts);
    checkPresence("certificate", response.certificate);
  } else if (
    isMessage(response, CertifyVerdictResponseSchema) ||
    isMessage(response, CertifySummaryResponseSchema) ||
    isMessage(response, MergeBooksResponseSchema)
  ) {
    checkPresence("certificate", response.certificate);
  } else if (isMessage(response, GetSummariesResponseSchema)) {
    checkVerdictBatch(wallets, response.summaries, "summaries");
  } else if (isMessage(response, GetBlockTimesResponseSchema)) {
    checkBatchSize("timestamps", response.timestamps.length, heights.length);
  } else if (isMessage(response, GetVerdictResponseSchema)) {
    checkPresence("verdict", response.verdict);
  } else if (isMessage(response, GetClaimResponseSchema)) {
    checkPresence("claim", response.claim);
  } else if (isMessage(response, GetHistoryResponseSchema)) {
    checkTotalCount("events", response.events.length, response.eventCount + response.uncountedEventCount);
  } else if (isMessage(response, PlanClaimsResponseSchema)) {
    checkPresence("context", response.context);
    for (const { requiredMembers } of response.ranges) checkResponse({}, requiredMembers);
  } else if (isMessage(response, ListRequiredMembersResponseSchema)) {
    if (response.eventCount === undefined) throw new Error("the response has no eventCount");
    checkBatchSize("heights", response.heights.length, response.eventCount);
    checkBatchSize("logIndexes", response.logIndexes.length, response.eventCount);
  } else if (isMessage(response, ListMembersResponseSchema)) {
    checkTotalCount("members", response.members.length, response.memberCount);
  } else if (isMessage(response, ListVerdictClaimsResponseSchema)) {
    checkTotalCount("claimIds", response.claimIds.length, response.claimCount);
  }
}

export function checkVerdictBatch(wallets: string[], answers: { wallet: string }[], field = "verdicts"): void {
  checkBatchSize(field, answers.length, wallets.length);
  for (const [index, { wallet }] of answers.entries()) {
    if (wallet.toLowerCase() !== wallets[index].toLowerCase()) {
      throw new Error(`${field}[${index}] of the response has the wallet "${wallet}", expected ${wallets[index]}`);
    }
  }
}

function checkOutlines(walletCount: number, response: BatchGetVerdictsResponse): void {
  const [indexes, outlineCount] = [listOutlineIndexes(response), response.outlines.length];
  checkBatchSize("outlineIndexes", indexes.length, walletCount);
  for (let index = 0; index < walletCount; index++) {
    if (indexes[index] >= outlineCount) throw new Error("the response has no outline");
  }
}

function checkBatchSize(field: string, count: number, expectedCount: number): void {
  if (count !== expectedCount) throw new Error(`the response has ${count} ${field}, expected ${expectedCount}`);
}

/** Detects a body that ends within the list of a page, because totalCount is encoded after that list. */
function checkTotalCount(field: string, count: number, totalCount: bigint | number): void {
  if (count > totalCount) throw new Error(`the response has ${count} ${field}, but a total count of ${totalCount}`);
}

function checkPresence(field: string, value: object | undefined): void {
  if (!value) throw new Error(`the response has no ${field}`);
}
