import { type Address, type Hex, toHex, type WalletClient } from "viem";
import { callService, sleep } from "./api";
import { type Draft, signClaim } from "./signing";

const requestLifetimeMs = 600_000n;
const pollIntervalMs = 500;

export interface Borrower {
  registryUrl: string;
  sourceUrl: string;
  /** The name of a built-in policy. */
  policy: string;
  /** The subject of the claims. */
  wallet: Address;
  /** The account that signs and posts each bond. */
  account: Address;
  bond: bigint;
  walletClient: WalletClient;
  reportProgress(text: string): void;
}

/** Claims the heights that are not covered yet, waits until the claims are settled, and returns the verdict. */
export async function claimHistory(borrower: Borrower): Promise<string> {
  const { registryUrl, wallet, account } = borrower;
  const { source, checkpoint } = await callService(registryUrl, "RegistryService/GetRegistry", {});
  const policy = {
    builtin: borrower.policy,
    firstHeight: source.firstHeight,
    minBond: borrower.bond,
    throughHeight: checkpoint?.height ?? "0",
  };
  const { ranges = [] } = await callService(registryUrl, "RegistryService/GetGaps", { wallet, policy, account });
  const claimIds: Hex[] = [];
  for (const range of ranges) {
    claimIds.push(...(await claimRange(borrower, BigInt(range.fromHeight ?? 0), BigInt(range.throughHeight ?? 0))));
  }
  for (const claimId of claimIds) {
    borrower.reportProgress(`Claim ${claimId.slice(0, 10)}… is ${await waitForSettlement(registryUrl, claimId)}.`);
  }
  // Without throughHeight the verdict is the one that a lender gets: it extends to the attested head.
  const request = { wallet, policy: { ...policy, throughHeight: undefined } };
  for (;;) {
    const { verdict } = await callService(registryUrl, "RegistryService/GetVerdict", request);
    if (verdict.kind !== "VERDICT_KIND_PENDING") return verdict.kind.replace("VERDICT_KIND_", "");
    await sleep(pollIntervalMs);
  }
}

/** Seals one claim, or several if the source splits the range at 10,000 members. */
async function claimRange(borrower: Borrower, fromHeight: bigint, throughHeight: bigint): Promise<Hex[]> {
  const draft = await createDraft(borrower, fromHeight, throughHeight);
  const prepared = await callService(borrower.sourceUrl, "SourceService/PrepareClaim", {
    claim: draft,
    builtin: borrower.policy,
  });
  const { claim, provenMembers } = prepared;
  const lastHeight = BigInt(claim.scope.throughHeight ?? 0);
  borrower.reportProgress(`Prepared a claim over heights ${fromHeight} to ${lastHeight}. Members: ${claim.memberCount ?? 0}.`);
  const signature = await signClaim(borrower.walletClient, draft, prepared);
  const { claimId } = await callService(borrower.registryUrl, "RegistryService/SubmitClaim", { claim, signature, provenMembers });
  borrower.reportProgress(`Sealed claim ${claimId} with a window of ${Number(draft.windowMs) / 1000} s.`);
  return [claimId, ...(lastHeight < throughHeight ? await claimRange(borrower, lastHeight + 1n, throughHeight) : [])];
}

async function createDraft(borrower: Borrower, fromHeight: bigint, throughHeight: bigint): Promise<Draft> {
  const registry = await callService(borrower.registryUrl, "RegistryService/GetRegistry", {});
  return {
    authorization: {
      account: borrower.account,
      registryId: registry.registryId,
      registryEpoch: BigInt(registry.registryEpoch),
      salt: toHex(crypto.getRandomValues(new Uint8Array(32))),
      expiryClockMs: BigInt(registry.clockMs ?? 0) + requestLifetimeMs,
    },
    scope: { sourceId: registry.source.sourceId, fromHeight, throughHeight, subject: borrower.wallet },
    bond: borrower.bond,
    windowMs: BigInt(registry.limits.minWindowMs),
  };
}

async function waitForSettlement(registryUrl: string, claimId: Hex): Promise<string> {
  for (;;) {
    const { claim } = await callService(registryUrl, "RegistryService/GetClaim", { claimId });
    if (claim.status !== "CLAIM_STATUS_OPEN") return claim.status.replace("CLAIM_STATUS_", "");
    await sleep(pollIntervalMs);
  }
}
