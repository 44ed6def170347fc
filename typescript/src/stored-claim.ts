// Encodes a signed claim for a RequestStore.
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { BinaryReader, BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { requireField } from "./errors.js";
import { type SubmitClaimRequest, SubmitClaimRequestSchema } from "./generated/bcr/v1/registry_pb.js";
import type { CoverageMinimums } from "./plan.js";

/** Fields that SubmitClaimRequest does not define, so that earlier releases can still decode the value. */
const maxAgeFieldNumber = 10_000;
const minBondFieldNumber = 10_001;
const minWindowFieldNumber = 10_002;

export interface StoredClaim {
  request: SubmitClaimRequest;
  /** The max_age of the policy for which the claim was planned, or 0 if that has none. */
  maxAgeMs: bigint;
  coverageMinimums: CoverageMinimums;
}

export function encodeStoredClaim({ request, maxAgeMs, coverageMinimums }: StoredClaim): Uint8Array {
  const writer = new BinaryWriter().raw(toBinary(SubmitClaimRequestSchema, request));
  writer.tag(maxAgeFieldNumber, WireType.Varint).uint64(maxAgeMs);
  writer.tag(minBondFieldNumber, WireType.Varint).uint64(coverageMinimums.minBond);
  writer.tag(minWindowFieldNumber, WireType.Varint).uint64(coverageMinimums.minWindowMs);
  return writer.finish();
}

/** A claim that an earlier release stored has no max_age, so it replaces no open claim. It gets its own bond and window as minimums. */
export function decodeStoredClaim(encoded: Uint8Array): StoredClaim {
  const { $unknown, ...request } = fromBinary(SubmitClaimRequestSchema, encoded);
  const { bond, windowMs } = requireField(request.claim, "claim");
  const readField = (fieldNumber: number, defaultValue: bigint) => {
    const field = $unknown?.find(({ no }) => no === fieldNumber);
    return field ? BigInt(new BinaryReader(field.data).uint64()) : defaultValue;
  };
  return {
    request,
    maxAgeMs: readField(maxAgeFieldNumber, 0n),
    coverageMinimums: { minBond: readField(minBondFieldNumber, bond), minWindowMs: readField(minWindowFieldNumber, windowMs) },
  };
}
