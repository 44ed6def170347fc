// The work for each wallet of a book of outlines. It runs on the lender's one thread, so it allocates nothing for a wallet.
import { RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import type { BatchGetVerdictsResponse } from "./generated/bcr/v1/registry_pb.js";

export const addressLength = 20;
const checksumLength = 5;
const [textLength, walletsPerChunk] = [42, 256];
const [lowercaseFlag, uppercaseFlag, invalidFlag] = [0x100, 0x200, 0x400];
const hexDigits = "0123456789abcdefABCDEF";

/** The value of two hex digits and the flags of their cases, by their character codes as a little-endian integer. */
const digitPairs = new Uint16Array(1 << 16).fill(invalidFlag);
for (const high of hexDigits) {
  for (const low of hexDigits) {
    const flags = (/[a-f]/.test(high + low) ? lowercaseFlag : 0) | (/[A-F]/.test(high + low) ? uppercaseFlag : 0);
    digitPairs[high.charCodeAt(0) | (low.charCodeAt(0) << 8)] = Number.parseInt(high + low, 16) | flags;
  }
}

/** The UTF-8 of one chunk of wallets. Its spare bytes fit a last character that is not ASCII. */
const chunkBytes = new Uint8Array(walletsPerChunk * textLength + 4);
const [chunkView, encoder] = [new DataView(chunkBytes.buffer), new TextEncoder()];

/**
 * Returns the fields of a BatchGetVerdictsRequest that name wallets, and throws if one is malformed. An address in mixed case keeps its
 * EIP-55 checksum, which a replica verifies far faster than JavaScript does.
 */
export function packWallets(wallets: string[]): { packedWallets: Uint8Array; packedChecksums?: Uint8Array } {
  const packedWallets = new Uint8Array(wallets.length * addressLength);
  let packedChecksums: Uint8Array | undefined;
  let offset = 0;
  for (let firstIndex = 0; firstIndex < wallets.length; firstIndex += walletsPerChunk) {
    const chunk = wallets.slice(firstIndex, firstIndex + walletsPerChunk);
    encoder.encodeInto(chunk.join(""), chunkBytes);
    for (let index = 0; index < chunk.length; index++) {
      const start = index * textLength;
      const hasPrefix = (chunkView.getUint16(start) | 0x20) === 0x3078; // "0x" or "0X"
      let flags = hasPrefix && chunk[index].length === textLength ? 0 : invalidFlag;
      for (let position = start + 2; position < start + textLength; position += 2) {
        const pair = digitPairs[chunkView.getUint16(position, true)];
        packedWallets[offset++] = pair;
        flags |= pair;
      }
      if (flags & invalidFlag) throw new RegistryError(Reason.INVALID_ARGUMENT, "a wallet is not 0x and 40 hex digits");
      if (flags >= lowercaseFlag + uppercaseFlag) {
        packedChecksums ??= new Uint8Array(wallets.length * checksumLength);
        packChecksum(start + 2, packedChecksums, (firstIndex + index) * checksumLength);
      }
    }
  }
  return { packedWallets, packedChecksums };
}

/** Sets a bit of checksums, from the byte at offset, for each uppercase letter among the 40 hex digits from position in chunkBytes. */
function packChecksum(position: number, checksums: Uint8Array, offset: number): void {
  for (let digit = 0; digit < 2 * addressLength; digit++) {
    const isUppercase = (~chunkBytes[position + digit] >> 5) & 1; // Only A to F lack the bit 0x20.
    checksums[offset + (digit >> 3)] |= isUppercase << (7 - (digit & 7));
  }
}

/** Returns the outline index of each wallet of response, from either of their fields. */
export function listOutlineIndexes({
  outlineIndexes,
  packedOutlineIndexes: packed,
}: BatchGetVerdictsResponse): ArrayLike<number> {
  if (packed.length === 0) return outlineIndexes;
  const indexes = new Uint16Array(packed.length >> 1);
  for (let index = 0; index < indexes.length; index++) indexes[index] = packed[2 * index] | (packed[2 * index + 1] << 8);
  return indexes;
}

/**
 * Renumbers classes so that two wallets share one only if they did before and have the same element of outlineIndexes. That is empty
 * for a chain without a response.
 */
export function refineClasses(classes: Uint32Array, outlineIndexes: ArrayLike<number>): void {
  const classesByKey = new Map<number, number>();
  let [key, refined] = [-1, 0];
  for (let index = 0; index < outlineIndexes.length; index++) {
    const nextKey = outlineIndexes[index] * classes.length + classes[index];
    if (nextKey !== key) {
      key = nextKey;
      refined = classesByKey.get(key) ?? classesByKey.size;
      classesByKey.set(key, refined);
    }
    classes[index] = refined;
  }
}
