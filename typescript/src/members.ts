// The packed form of proven_members, and members_root. docs/formats.md specifies both.
import { create } from "@bufbuild/protobuf";
import { concat, type Hex, numberToBytes, sha256 } from "viem";
import { RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { type Event, EventSchema } from "./generated/bcr/v1/types_pb.js";

export const maxMemberCount = 10_000;
const hashSize = 32;
const maxDataPrefixSize = 256;
const textDecoder = new TextDecoder();
const hexDigits = new TextEncoder().encode("0123456789abcdef");
const hexBuffer = new TextEncoder().encode("0x".padEnd(2 + 2 * maxDataPrefixSize));

export interface Members {
  events: Event[];
  root: Hex;
  /** The size of the packed events in bytes. */
  packedSize: number;
}

class ByteReader {
  offset = 0;
  readonly #view: DataView;

  constructor(readonly bytes: Uint8Array) {
    this.#view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  /** Returns the offset of the next size bytes. */
  #skipBytes(size: number): number {
    this.offset += size;
    if (this.offset > this.bytes.length) {
      throw new RegistryError(Reason.INVALID_PROOF, `proven_members is truncated at ${this.bytes.length} bytes`);
    }
    return this.offset - size;
  }

  readUint8 = () => this.#view.getUint8(this.#skipBytes(1));
  readUint32 = () => this.#view.getUint32(this.#skipBytes(4));
  readUint64 = () => this.#view.getBigUint64(this.#skipBytes(8));

  /** viem's bytesToHex returns a string of one node for each byte, which the garbage collector then has to trace. */
  readHex(size: number): string {
    const start = this.#skipBytes(size);
    for (let index = 0; index < size; index++) {
      const byte = this.bytes[start + index];
      hexBuffer[2 + 2 * index] = hexDigits[byte >> 4];
      hexBuffer[3 + 2 * index] = hexDigits[byte & 15];
    }
    return textDecoder.decode(hexBuffer.subarray(0, 2 + 2 * size));
  }
}

/** Decodes the members and computes their root. The registry verifies their proofs. */
export function decodeMembers(provenMembers: Uint8Array): Members {
  const reader = new ByteReader(provenMembers);
  const memberCount = provenMembers.length > 0 ? reader.readUint32() : 0;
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
  const position = { height: reader.readUint64(), txIndex: reader.readUint32(), logIndex: reader.readUint32() };
  const contract = reader.readHex(20);
  const topicCount = reader.readUint8();
  const dataLength = reader.readUint32();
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
