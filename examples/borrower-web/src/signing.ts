import type { Address, Hex, WalletClient } from "viem";
import type { PreparedClaim } from "./api";

const types = {
  Claim: [
    { name: "account", type: "address" },
    { name: "registryId", type: "bytes32" },
    { name: "registryEpoch", type: "uint64" },
    { name: "salt", type: "bytes32" },
    { name: "expiryClockMs", type: "uint64" },
    { name: "sourceId", type: "bytes32" },
    { name: "fromHeight", type: "uint64" },
    { name: "throughHeight", type: "uint64" },
    { name: "hasSubject", type: "bool" },
    { name: "subject", type: "address" },
    { name: "filterHash", type: "bytes32" },
    { name: "bond", type: "uint64" },
    { name: "windowMs", type: "uint64" },
    { name: "memberCount", type: "uint32" },
    { name: "membersRoot", type: "bytes32" },
  ],
} as const;

/** The part of a claim that the borrower chooses. */
export interface Draft {
  authorization: { account: Address; registryId: Hex; registryEpoch: bigint; salt: Hex; expiryClockMs: bigint };
  scope: { sourceId: Hex; fromHeight: bigint; throughHeight: bigint; subject: Address };
  bond: bigint;
  windowMs: bigint;
}

/**
 * Signs draft as the source completed it. The source's typed data is not signed as it comes: a dishonest
 * source could raise the bond in it, or make it a transfer.
 */
export function signClaim(walletClient: WalletClient, draft: Draft, prepared: PreparedClaim): Promise<Hex> {
  const { authorization, scope, bond, windowMs } = draft;
  const throughHeight = BigInt(prepared.claim.scope.throughHeight ?? 0);
  if (throughHeight < scope.fromHeight || throughHeight > scope.throughHeight) {
    throw new Error(`the source returned throughHeight ${throughHeight}, outside the requested range`);
  }
  return walletClient.signTypedData({
    account: authorization.account,
    domain: { name: "bcr", version: "1" },
    types,
    primaryType: "Claim",
    message: {
      ...authorization,
      ...scope,
      bond,
      windowMs,
      throughHeight,
      hasSubject: true,
      filterHash: JSON.parse(prepared.typedDataJson).message.filterHash,
      memberCount: prepared.claim.memberCount ?? 0,
      membersRoot: prepared.claim.membersRoot,
    },
  });
}
