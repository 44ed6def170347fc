// The packed form of proven_members, and members_root. docs/formats.md specifies both.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concat, type Hex, numberToBytes } from "viem";
import { RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import type { Event, Position } from "./generated/bcr/v1/types_pb.js";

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
  const leaves = new Uint8Array(Math.max(memberCount, 1) * hashSize);
  while (events.length < memberCount) {
    const eventOffset = reader.offset;
    events.push(readEvent(reader));
    const packed = provenMembers.subarray(eventOffset, reader.offset);
    hashInto(leaves, events.length - 1, packed.length === 2 * hashSize ? concat([packed, new Uint8Array(1)]) : packed);
  }
  return { events, root: computeRoot(leaves, memberCount), packedSize: reader.offset - firstOffset };
}

/** Returns what create(EventSchema) would, without its reflection. */
function readEvent(reader: ByteReader): Event {
  const [height, txIndex, logIndex] = [reader.readUint64(), reader.readUint32(), reader.readUint32()];
  const position: Position = { $typeName: "bcr.v1.Position", height, txIndex, logIndex };
  const contract = reader.readHex(20);
  const topicCount = reader.readUint8();
  const dataLength = reader.readUint32();
  const topics: string[] = [];
  while (topics.length < topicCount) topics.push(reader.readHex(hashSize));
  const dataPrefix = reader.readHex(Math.min(dataLength, maxDataPrefixSize));
  const dataRestHash = dataLength > maxDataPrefixSize ? reader.readHex(hashSize) : "";
  return { $typeName: "bcr.v1.Event", position, contract, topics, dataLength, dataPrefix, dataRestHash };
}

const [initialHasher, reusedHasher] = [sha256.create(), sha256.create()];

/** Sets the hash at index of nodes. A new hasher and result for each call would take longer than the hash does. */
function hashInto(nodes: Uint8Array, index: number, preimage: Uint8Array) {
  initialHasher
    ._cloneInto(reusedHasher)
    .update(preimage)
    .digestInto(nodes.subarray(index * hashSize));
}

/** Overwrites nodes, which starts with the leaves, or with a zero hash if there are none. */
function computeRoot(nodes: Uint8Array, leafCount: number): Hex {
  for (let width = leafCount; width > 1; width = Math.ceil(width / 2)) {
    for (let index = 0; index < width; index += 2) {
      const children = nodes.subarray(index * hashSize, Math.min(index + 2, width) * hashSize);
      if (index + 1 < width) hashInto(nodes, index / 2, children);
      else nodes.set(children, (index / 2) * hashSize);
    }
  }
  return bytesToHex(sha256(concat([nodes.subarray(0, hashSize), numberToBytes(leafCount, { size: hashSize })])));
}
