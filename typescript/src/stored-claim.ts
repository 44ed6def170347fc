// Encodes a signed claim for a RequestStore.
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { BinaryReader, BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { requireField } from "./errors.js";
import { type SubmitClaimRequest, SubmitClaimRequestSchema } from "./generated/bcr/v1/registry_pb.js";

/** A field that SubmitClaimRequest does not define, so that earlier releases can still decode the value. */
const maxAgeFieldNumber = 10_000;

export interface StoredClaim {
  request: SubmitClaimRequest;
  /** The max_age of the policy for which the claim was planned, or 0 if that has none. */
  maxAgeMs: bigint;
}

export function encodeStoredClaim({ request, maxAgeMs }: StoredClaim): Uint8Array {
  const writer = new BinaryWriter().raw(toBinary(SubmitClaimRequestSchema, request));
  return writer.tag(maxAgeFieldNumber, WireType.Varint).uint64(maxAgeMs).finish();
}

/** An earlier release stored no max_age, so its claim gets the lowest that it can meet. */
export function decodeStoredClaim(encoded: Uint8Array): StoredClaim {
  const { $unknown, ...request } = fromBinary(SubmitClaimRequestSchema, encoded);
  const field = $unknown?.find(({ no }) => no === maxAgeFieldNumber);
  const maxAgeMs = field ? BigInt(new BinaryReader(field.data).uint64()) : requireField(request.claim, "claim").windowMs + 1n;
  return { request, maxAgeMs };
}
