// The work for each wallet of a book of outlines. It runs on the lender's one thread, so it allocates nothing for a wallet.
import { RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";

export const addressLength = 20;
const [lowercaseFlag, uppercaseFlag, invalidFlag] = [0x10, 0x20, 0x40];

/** The value of each hex digit and the flag of its case, by character code. */
const digits = Uint8Array.from({ length: 128 }, (_, code) => {
  const value = Number.parseInt(String.fromCharCode(code), 16);
  if (Number.isNaN(value)) return invalidFlag;
  return value < 10 ? value : value | (code >= 0x61 ? lowercaseFlag : uppercaseFlag);
});

/**
 * Returns the fields of a BatchGetVerdictsRequest that name wallets, and throws if one is malformed. A batch with an address in mixed
 * case stays text, because a replica verifies its EIP-55 checksum far faster than JavaScript does.
 */
export function packWallets(wallets: string[]): { packedWallets: Uint8Array } | { wallets: string[] } {
  const packedWallets = new Uint8Array(wallets.length * addressLength);
  let [offset, hasMixedCase] = [0, false];
  for (const wallet of wallets) {
    let flags = wallet.length === 42 && wallet[0] === "0" && (wallet[1] === "x" || wallet[1] === "X") ? 0 : invalidFlag;
    for (let index = 2; index < 42; index += 2) {
      const high = digits[wallet.charCodeAt(index)] ?? invalidFlag;
      const low = digits[wallet.charCodeAt(index + 1)] ?? invalidFlag;
      packedWallets[offset++] = (high << 4) | (low & 0xf);
      flags |= high | low;
    }
    if (flags & invalidFlag) throw new RegistryError(Reason.INVALID_ARGUMENT, "a wallet is not 0x and 40 hex digits");
    hasMixedCase ||= flags >= lowercaseFlag + uppercaseFlag;
  }
  return hasMixedCase ? { wallets } : { packedWallets };
}

/**
 * Renumbers classes so that two wallets share one only if they did before and have the same element of outlineIndexes. That is empty
 * for a chain without a response.
 */
export function refineClasses(classes: Uint32Array, outlineIndexes: readonly number[]): void {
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
