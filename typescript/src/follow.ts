import { createClient, type Transport } from "@connectrpc/connect";
import { isAddress } from "viem";
import { RegistryError } from "./errors.js";
import type { FailoverTransport, RetryOptions } from "./failover.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { RegistryService, type StreamVerdictsResponse, type VerdictChange } from "./generated/bcr/v1/registry_pb.js";
import { type Policy, VerdictKind, VerdictReason } from "./generated/bcr/v1/verdict_pb.js";
import { BookOutage } from "./outage.js";
import { getUnixTime } from "./policy.js";

const maxWalletsPerStream = 10_000;
/** An address in hex, and its cursor. */
const requestBytesPerWallet = 45;
/** How long a follower stays with a replica whose verdicts are unconfirmed. */
const unconfirmedStreamLifetimeMs = 5000;
/** The cursor of no verdict. A stream that resumes from it reports each of the wallet's events, and from 0 only the latest. */
export const unconfirmedChangeCursor = 1n << 61n;

/** From a call of onRetry until the next call of onCurrent, a verdict may be outdated. */
export interface FollowOptions extends RetryOptions {
  /** Gets each wallet's first verdict and each change of it. Calls for different wallets can overlap. */
  onChange(change: VerdictChange): unknown;
  /**
   * If set, gets the start of an outage once, and its end once, and onChange gets no changes for it. Both have no wallets. The start
   * is pending or unknown, and applies to every wallet whose last change was clean. The end is clean.
   */
  onOutage?(change: VerdictChange): unknown;
  /** Called when onChange has processed the current verdict on every wallet: at the start, and after each failure. */
  onCurrent?(): void;
  /** By lowercase wallet, the cursor of the last change that onChange has processed. It is read and updated: keep it to resume. */
  cursors?: Map<string, bigint>;
}

/** The distinct lowercase wallets of one stream. */
export interface Batch {
  wallets: string[];
  /** Returns the cursor from which a new stream resumes. */
  getCursor(wallet: string): bigint;
  signal: AbortSignal;
  onRetry(failure: RegistryError): void;
}

/** Returns the responses about batch, across failures. */
export type BatchOpener = (batch: Batch) => AsyncIterable<StreamVerdictsResponse>;

/** Returns the BatchOpener of one registry. The clock of policy advances from now. */
export function createBatchOpener(servers: FailoverTransport, policy: Policy): BatchOpener {
  const clockOffset = policy.nowTimestamp && policy.nowTimestamp - getUnixTime();
  return ({ wallets, getCursor, signal, onRetry }) => {
    const openStream = (transport: Transport, signal: AbortSignal) => {
      const request = {
        wallets,
        policy: { ...policy, nowTimestamp: getUnixTime() + clockOffset },
        cursors: wallets.map(getCursor),
      };
      return createClient(RegistryService, transport).streamVerdicts(request, { signal });
    };
    const responses = servers.followStream(openStream, { signal, onRetry }, isProgress, wallets.length * requestBytesPerWallet);
    return avoidUnconfirmed(responses, servers.serverCount);
  };
}

/** Implements followVerdicts of Client and of CombinedClient. */
export async function followVerdicts(openBatch: BatchOpener, wallets: readonly string[], options: FollowOptions): Promise<void> {
  const { signal, cursors = new Map<string, bigint>() } = options;
  // A replica cannot verify the checksum of an address that is already in lowercase.
  const invalidWallet = wallets.find((wallet) => wallet !== wallet.toLowerCase() && !isAddress(wallet));
  if (invalidWallet) throw new RegistryError(Reason.INVALID_ARGUMENT, `wallet "${invalidWallet}" has no valid EIP-55 checksum`);
  const distinctWallets = [...new Set(wallets.map((wallet) => wallet.toLowerCase()))];
  if (distinctWallets.length === 0) throw new RegistryError(Reason.INVALID_ARGUMENT, "wallets is empty");
  const streams = Array.from({ length: Math.ceil(distinctWallets.length / maxWalletsPerStream) }, () => new AbortController());
  const outdatedStreams = new Set(streams);
  const outage = options.onOutage && new BookOutage(streams, cursors, options.onOutage);

  async function followBatch(stream: AbortController, batchIndex: number): Promise<void> {
    const batch = distinctWallets.slice(batchIndex * maxWalletsPerStream, (batchIndex + 1) * maxWalletsPerStream);
    const withheld = new Map<string, bigint>();
    const getCursor = (wallet: string) => withheld.get(wallet) ?? cursors.get(wallet) ?? 0n;
    const onRetry = (failure: RegistryError) => {
      outdatedStreams.add(stream);
      options.onRetry?.(failure);
    };
    const responses = openBatch({ wallets: batch, getCursor, signal: stream.signal, onRetry });
    for await (const { changes, pendingCount, cleanVerdictsCurrent } of responses) {
      for (const received of changes) {
        const change = (await outage?.filterChange(stream, withheld, received)) ?? received;
        if (change.wallets.length === 0) continue;
        // If onChange fails halfway, the subscriber may have either verdict, so neither cursor is valid.
        for (const wallet of change.wallets) if (cursors.get(wallet)) cursors.set(wallet, unconfirmedChangeCursor);
        await options.onChange(change);
        for (const wallet of change.wallets) cursors.set(wallet, change.cursor);
      }
      if ((pendingCount === 0 || cleanVerdictsCurrent) && withheld.size === 0) await outage?.removeStream(stream);
      if (pendingCount === 0 && outdatedStreams.delete(stream) && outdatedStreams.size === 0) options.onCurrent?.();
    }
  }

  function abortStreams(): void {
    for (const stream of streams) stream.abort(signal?.reason);
  }

  if (signal?.aborted) return;
  signal?.addEventListener("abort", abortStreams);
  try {
    await Promise.all(streams.map(followBatch));
  } catch (error) {
    if (!signal?.aborted || error !== signal.reason) throw error;
  } finally {
    signal?.removeEventListener("abort", abortStreams);
    abortStreams();
  }
}

/** Reports whether response changes or confirms the verdicts. */
function isProgress(response: StreamVerdictsResponse): boolean {
  return response.pendingCount === 0 || response.changes.length > 0;
}

/** Tries the other replicas before it yields an unconfirmed verdict, and keeps trying them for as long as that lasts. */
async function* avoidUnconfirmed(
  responses: AsyncIterable<{ response: StreamVerdictsResponse; switchServer(): void }>,
  replicaCount: number,
): AsyncGenerator<StreamVerdictsResponse> {
  let skippedCount = 0;
  let isReported = false;
  let switchTime = 0;
  for await (const { response, switchServer } of responses) {
    const hasUnconfirmed = response.changes.some(({ reason }) => reason === VerdictReason.SOURCE_UNCONFIRMED);
    if (hasUnconfirmed && skippedCount < replicaCount - 1) {
      skippedCount++;
    } else {
      isReported = hasUnconfirmed || (isReported && !response.changes.some(({ kind }) => kind === VerdictKind.CLEAN));
      yield response;
      if (response.pendingCount > 0 && !response.cleanVerdictsCurrent) continue;
      if (!isReported) skippedCount = 0;
      if (!isReported || replicaCount === 1 || performance.now() - switchTime < unconfirmedStreamLifetimeMs) continue;
    }
    switchTime = performance.now();
    switchServer();
  }
}
