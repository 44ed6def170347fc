import type { Address, Hex } from "viem";

// The fields of proto/bcr/v1 that this page uses. A uint64 is a decimal string, and a zero value can be absent.

export interface Registry {
  registryId: Hex;
  registryEpoch: string;
  clockMs?: string;
  source: { sourceId: Hex; firstHeight?: string };
  checkpoint?: { height?: string };
  limits: { minWindowMs: string };
}

export interface HeightRange {
  fromHeight?: string;
  throughHeight?: string;
}

export interface PreparedClaim {
  claim: { scope: HeightRange; memberCount?: number; membersRoot: Hex };
  provenMembers?: string;
  typedDataJson: string;
}

interface Responses {
  "RegistryService/GetRegistry": Registry;
  "RegistryService/GetGaps": { ranges?: HeightRange[] };
  "RegistryService/SubmitClaim": { claimId: Hex };
  "RegistryService/GetClaim": { claim: { status: string } };
  "RegistryService/GetVerdict": { verdict: { wallet: Address; kind: string } };
  "SourceService/PrepareClaim": PreparedClaim;
}

const attemptTimeoutMs = 30_000;
const retryIntervalMs = 500;
const maxAttemptCount = 20;

export function sleep(milliseconds: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** Calls a method, and resends the same request after a retryable error. Every write is idempotent. */
export async function callService<Method extends keyof Responses>(
  baseUrl: string,
  method: Method,
  request: object,
): Promise<Responses[Method]> {
  const url = new URL(`/bcr.v1.${method}`, baseUrl);
  const body = JSON.stringify(request, (_, value) => (typeof value === "bigint" ? String(value) : value));
  let mayBeApplied = false;
  for (let attempt = 1; ; attempt++) {
    const response = await fetch(url, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body,
      signal: AbortSignal.timeout(attemptTimeoutMs),
    }).catch(() => undefined);
    const message = await response?.json().catch(() => undefined);
    if (response?.ok && message) return message;
    const detail = message?.details?.[0]?.debug;
    mayBeApplied ||= method === "RegistryService/SubmitClaim" && (!message || detail?.reason === "REASON_OUTCOME_UNKNOWN");
    if ((message && !detail?.retryable) || attempt === maxAttemptCount) {
      const cause = message?.message ?? `no answer from ${baseUrl}`;
      throw new Error(mayBeApplied && !detail?.stored ? `the claim may or may not be sealed: ${cause}` : cause);
    }
    await sleep(retryIntervalMs);
  }
}
