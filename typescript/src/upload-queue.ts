import { sleep } from "./servers.js";

const pollIntervalMs = 20;

/**
 * Limits how many streams send their request at once after a timeout. Requests that share a slow link would otherwise
 * time out together, in every attempt.
 */
export class UploadQueue {
  #activeCount = 0;
  /** The number of quick uploads since the last timeout. The limit on activeCount is 1 more. */
  #extraSlotCount = 0;
  /** The number of uploads that got a response. */
  #openedCount = 0;

  /**
   * Follows a timeout. Returns the time of the wait, or undefined, without a slot, once that exceeds maxStalledMs. If isStarting,
   * the stream has no verdict that could become outdated, so only the part since another upload got a response counts.
   */
  async acquireSlot(maxStalledMs: number, isStarting: boolean, signal?: AbortSignal): Promise<number | undefined> {
    let stalledMs = 0;
    for (this.#extraSlotCount = 0; this.#activeCount > this.#extraSlotCount;) {
      const openedCount = this.#openedCount;
      await sleep(pollIntervalMs);
      signal?.throwIfAborted();
      // Counting intervals instead of elapsed time excludes a pause of this process.
      stalledMs = isStarting && this.#openedCount !== openedCount ? 0 : stalledMs + pollIntervalMs;
      if (stalledMs > maxStalledMs) return undefined;
    }
    this.#activeCount++;
    return stalledMs;
  }

  /** isOpened reports that the upload got a response, and isQuick that the link can carry more uploads at once. */
  releaseSlot(isOpened: boolean, isQuick: boolean): void {
    this.#activeCount--;
    if (isOpened) this.#openedCount++;
    if (isOpened && isQuick) this.#extraSlotCount++;
  }
}
