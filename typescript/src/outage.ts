import { create } from "@bufbuild/protobuf";
import { type VerdictChange, VerdictChangeSchema } from "./generated/bcr/v1/registry_pb.js";
import { VerdictKind, VerdictReason } from "./generated/bcr/v1/verdict_pb.js";

/** The cursor of every clean verdict. */
export const cleanCursor = 1n;
/** The key among the cursors that exists from the start of an outage until its end. */
const outageKey = "outage";
/** The value of outageKey during a call of onOutage. After a failure in it, the subscriber may have either report. */
const unconfirmedCursor = 1n;
const walletReasons = [VerdictReason.EVENT_PROVEN, VerdictReason.HISTORY_UNCLAIMED, VerdictReason.HISTORY_OPEN];

/** Reports one start and one end for the time in which any of a follower's streams withholds a change. */
export class BookOutage {
  readonly #affectedStreams: Set<object>;
  readonly #cursors: Map<string, bigint>;
  readonly #onOutage: (change: VerdictChange) => unknown;
  /** Set until the first report if an earlier follower left unconfirmedCursor. */
  #needsReport: boolean;
  /** Orders the calls of onOutage. */
  #lastReport = Promise.resolve();

  constructor(streams: readonly object[], cursors: Map<string, bigint>, onOutage: (change: VerdictChange) => unknown) {
    this.#affectedStreams = new Set(cursors.has(outageKey) ? streams : []);
    this.#needsReport = cursors.get(outageKey) === unconfirmedCursor;
    this.#cursors = cursors;
    this.#onOutage = onOutage;
  }

  /** Returns change without the wallets that the subscriber keeps as clean. withheld gets the cursors of those that are not. */
  async filterChange(stream: object, withheld: Map<string, bigint>, change: VerdictChange): Promise<VerdictChange> {
    const isShared = !walletReasons.includes(change.reason) && !change.needsWalletClaim;
    const isClean = change.kind === VerdictKind.CLEAN;
    const wallets = change.wallets.filter((wallet) => {
      const isWithheld = isShared && this.#cursors.get(wallet) === cleanCursor;
      if (isWithheld && !isClean) withheld.set(wallet, change.cursor);
      else withheld.delete(wallet);
      return !isWithheld;
    });
    if (!isClean && wallets.length < change.wallets.length) {
      const isStart = this.#needsReport || this.#affectedStreams.size === 0;
      this.#affectedStreams.add(stream);
      if (isStart) await this.#sendReport({ ...change, wallets: [], cursor: 0n });
    }
    return { ...change, wallets };
  }

  /** Records that stream is current and withholds nothing. */
  async removeStream(stream: object): Promise<void> {
    if (this.#affectedStreams.delete(stream) && this.#affectedStreams.size === 0) {
      await this.#sendReport(create(VerdictChangeSchema, { kind: VerdictKind.CLEAN }));
    }
  }

  #sendReport(change: VerdictChange): Promise<void> {
    this.#needsReport = false;
    this.#lastReport = this.#lastReport.then(async () => {
      this.#cursors.set(outageKey, unconfirmedCursor);
      await this.#onOutage(change);
      if (change.kind === VerdictKind.CLEAN) this.#cursors.delete(outageKey);
      else this.#cursors.set(outageKey, 0n);
    });
    return this.#lastReport;
  }
}
