// Follows one batch of wallets on several chains.
import { VerdictMerger } from "./combined-merger.js";
import type { RequiredChain } from "./combined-rule.js";
import type { RegistryError } from "./errors.js";
import { type Batch, type BatchOpener, unconfirmedChangeCursor } from "./follow.js";
import type { StreamVerdictsResponse } from "./generated/bcr/v1/registry_pb.js";
import { sleep } from "./servers.js";

/** The heartbeat interval of a replica's verdict stream. */
const mergeIntervalMs = 250;
/** Follows the failure of a chain's stream on all of its replicas. */
const restartDelayMs = 1000;

/** Yields the combined verdicts of batch, at least once in each heartbeat interval. It throws once the streams of all chains have failed. */
export async function* mergeChainStreams(
  chains: readonly (RequiredChain & { openBatch: BatchOpener })[],
  batch: Batch,
  startTimeoutMs: number,
): AsyncGenerator<StreamVerdictsResponse> {
  const merger = new VerdictMerger(chains, batch.wallets, batch.wallets.map(batch.getCursor), startTimeoutMs);
  const streams = new AbortController();
  const abortStreams = () => streams.abort();
  let wakeMerger = () => {};

  async function followChain({ openBatch }: { openBatch: BatchOpener }, chainIndex: number): Promise<void> {
    // A combined cursor does not tell a chain's part, so a resumed wallet gets all of its events and its current verdict.
    const cursors = new Map(batch.wallets.map((wallet) => [wallet, batch.getCursor(wallet) && unconfirmedChangeCursor]));
    const getCursor = (wallet: string) => cursors.get(wallet) ?? 0n;
    const onRetry = (failure: RegistryError) => {
      merger.recordRetry(chainIndex);
      batch.onRetry(failure);
    };
    while (!streams.signal.aborted) {
      try {
        for await (const response of openBatch({ wallets: batch.wallets, getCursor, signal: streams.signal, onRetry })) {
          for (const { wallets, cursor } of response.changes) for (const wallet of wallets) cursors.set(wallet, cursor);
          merger.applyResponse(chainIndex, response);
          if (response.changes.length > 0) wakeMerger();
        }
      } catch (error) {
        merger.recordFailure(chainIndex, error as Error);
      }
      if (!streams.signal.aborted) await sleep(restartDelayMs);
    }
  }

  batch.signal.addEventListener("abort", abortStreams);
  try {
    for (const [chainIndex, chain] of chains.entries()) void followChain(chain, chainIndex);
    for (;;) {
      // The promise exists during the yield, so that a change that arrives meanwhile waits for no heartbeat.
      const woken = new Promise<void>((resolve) => {
        wakeMerger = resolve;
        setTimeout(resolve, mergeIntervalMs);
      });
      batch.signal.throwIfAborted();
      yield merger.takeChanges();
      await woken;
    }
  } finally {
    batch.signal.removeEventListener("abort", abortStreams);
    abortStreams();
  }
}
