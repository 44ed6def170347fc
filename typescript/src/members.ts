// The packed form of proven_members, and members_root. docs/formats.md specifies both.
import { create } from "@bufbuild/protobuf";
import { bytesToBigInt, bytesToHex, bytesToNumber, concat, type Hex, numberToBytes, sha256 } from "viem";
import { RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { type Event, EventSchema } from "./generated/bcr/v1/types_pb.js";

export const maxMemberCount = 10_000;
const hashSize = 32;
const maxDataPrefixSize = 256;

export interface Members {
  events: Event[];
  root: Hex;
  /** The size of the packed events in bytes. */
  packedSize: number;
}

class ByteReader {
  offset = 0;

  constructor(readonly bytes: Uint8Array) {}

  readBytes(size: number): Uint8Array {
    this.offset += size;
    if (this.offset > this.bytes.length) {
      throw new RegistryError(Reason.INVALID_PROOF, `proven_members is truncated at ${this.bytes.length} bytes`);
    }
    return this.bytes.subarray(this.offset - size, this.offset);
  }

  readNumber = (size: number) => bytesToNumber(this.readBytes(size));
  readHex = (size: number) => bytesToHex(this.readBytes(size));
}

/** Decodes the members and computes their root. The registry verifies their proofs. */
export function decodeMembers(provenMembers: Uint8Array): Members {
  const reader = new ByteReader(provenMembers);
  const memberCount = provenMembers.length > 0 ? reader.readNumber(4) : 0;
  if (memberCount > maxMemberCount) {
    throw new RegistryError(Reason.TOO_MANY_MEMBERS, `proven_members has ${memberCount} members; the limit is ${maxMemberCount}`);
  }
  const firstOffset = reader.offset;
  const events: Event[] = [];
  const leaves: Uint8Array[] = [];
  while (events.length < memberCount) {
    const eventOffset = reader.offset;
    events.push(readEvent(reader));
    const packed = provenMembers.subarray(eventOffset, reader.offset);
    leaves.push(sha256(packed.length === 2 * hashSize ? concat([packed, new Uint8Array(1)]) : packed, "bytes"));
  }
  return { events, root: computeRoot(leaves), packedSize: reader.offset - firstOffset };
}

function readEvent(reader: ByteReader): Event {
  const position = { height: bytesToBigInt(reader.readBytes(8)), txIndex: reader.readNumber(4), logIndex: reader.readNumber(4) };
  const contract = reader.readHex(20);
  const topicCount = reader.readNumber(1);
  const dataLength = reader.readNumber(4);
  const topics = Array.from({ length: topicCount }, () => reader.readHex(hashSize));
  const dataPrefix = reader.readHex(Math.min(dataLength, maxDataPrefixSize));
  const dataRestHash = dataLength > maxDataPrefixSize ? reader.readHex(hashSize) : "";
  return create(EventSchema, { position, contract, topics, dataLength, dataPrefix, dataRestHash });
}

function computeRoot(leaves: Uint8Array[]): Hex {
  let level = leaves;
  while (level.length > 1) {
    const parents = [];
    for (let index = 0; index < level.length; index += 2) {
      parents.push(index + 1 < level.length ? sha256(concat([level[index], level[index + 1]]), "bytes") : level[index]);
    }
    level = parents;
  }
  return sha256(concat([level[0] ?? new Uint8Array(hashSize), numberToBytes(leaves.length, { size: hashSize })]));
}
