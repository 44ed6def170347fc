import { create } from "@bufbuild/protobuf";
import { sha256, stringToHex } from "viem";
import { createUnavailablePart, getMaxLagMs, partTimeoutMs, type RequiredChain, selectWorst } from "./combined-rule.js";
import {
  type StreamVerdictsResponse,
  StreamVerdictsResponseSchema,
  type VerdictChange,
  VerdictChangeSchema,
} from "./generated/bcr/v1/registry_pb.js";
import { VerdictKind, VerdictPartSchema } from "./generated/bcr/v1/verdict_pb.js";
import { cleanCursor } from "./outage.js";

/** A combined cursor is cleanCursor, or a hash below reasonCursorBit with one of these bits. */
const eventCursorBit = 1n << 62n;
const reasonCursorBit = 1n << 60n;
/** Four heartbeats. */
const minLifetimeMs = 1000;
/** Ends the wait for a stream that answers but never confirms. */
const maxStartDurationMs = 300_000;
const unconfirmedError = new Error("its stream has stopped confirming the verdicts");

interface MergedChain {
  required: RequiredChain;
  /** The latest change of each wallet. */
  parts: Map<string, VerdictChange>;
  commitIndex: bigint;
  pendingCount: number;
  /** A chain is awaited from the start until its first confirmation. A silent one is CHAIN_UNAVAILABLE for each wallet without an event. */
  status: "awaited" | "current" | "silent";
  isConfirmed: boolean;
  /** The value of performance.now after which the chain is silent. */
  silenceTime: number;
  /** Set from the end of a stream until the next confirmation. */
  failure?: Error;
  /** The results of hashPart, by the part's cursor. */
  hashes: Map<bigint, bigint>;
}

/**
 * Turns the streams of several chains about one batch into one stream of combined verdicts, with the invariants of the Go client's
 * verdictMerger: CLEAN only while every chain is current, each event at once, and no end of EVENTS_FOUND before every chain has answered.
 */
export class VerdictMerger {
  readonly #chains: MergedChain[];
  /** The cursor of the combined verdict that the subscriber has, by wallet. */
  readonly #cursors: Map<string, bigint>;
  /** The wallets whose parts have changed since takeChanges combined them. */
  #outdatedWallets = new Set<string>();
  /** The unreported events, by wallet. */
  readonly #events = new Map<string, VerdictChange[]>();

  constructor(chains: readonly RequiredChain[], wallets: string[], cursors: bigint[], startTimeoutMs: number) {
    this.#cursors = new Map(wallets.map((wallet, index) => [wallet, cursors[index]]));
    // A large book's streams can take long to start. Without a CLEAN to end, only the failure of a stream makes its chain silent.
    const startDurationMs = cursors.includes(cleanCursor) ? startTimeoutMs : maxStartDurationMs;
    this.#chains = chains.map((required) => ({
      required,
      parts: new Map(),
      commitIndex: 0n,
      pendingCount: 0,
      status: "awaited",
      isConfirmed: false,
      silenceTime: performance.now() + startDurationMs,
      hashes: new Map(),
    }));
  }

  recordRetry(chainIndex: number): void {
    this.#chains[chainIndex].pendingCount = this.#cursors.size;
  }

  recordFailure(chainIndex: number, failure: Error): void {
    this.#chains[chainIndex].failure = failure;
  }

  applyResponse(chainIndex: number, { commitIndex, pendingCount, cleanVerdictsCurrent, changes }: StreamVerdictsResponse): void {
    const chain = Object.assign(this.#chains[chainIndex], { commitIndex, pendingCount });
    if (pendingCount === 0 || cleanVerdictsCurrent) {
      const lifetimeMs = Math.min(Math.max(getMaxLagMs(chain.required.policy), minLifetimeMs), partTimeoutMs);
      Object.assign(chain, { isConfirmed: true, silenceTime: performance.now() + lifetimeMs, failure: undefined });
    }
    for (const change of changes) {
      for (const wallet of change.wallets.filter((wallet) => this.#cursors.has(wallet))) {
        chain.parts.set(wallet, change);
        this.#outdatedWallets.add(wallet);
        if (change.kind !== VerdictKind.EVENTS_FOUND) continue;
        const event = this.#buildChange(wallet, chainIndex, this.#computeEventCursor(wallet));
        this.#events.set(wallet, [...(this.#events.get(wallet) ?? []), event]);
      }
    }
  }

  /** Returns what the subscriber lacks. It throws if the streams of all chains have failed. */
  takeChanges(): StreamVerdictsResponse {
    if (this.#events.size === 0 && this.#chains.every(({ failure }) => failure)) throw this.#chains[0].failure;
    const isAnyAwaited = this.#updateStatuses();
    const events = this.#takeEvents(isAnyAwaited);
    // Wallets with the same parts share a change.
    const changes = new Map<string, VerdictChange>();
    for (const wallet of this.#outdatedWallets) {
      const reportedCursor = this.#cursors.get(wallet) ?? 0n;
      if (isAnyAwaited && reportedCursor !== cleanCursor) continue;
      const parts = this.#chains.map((chain) => getPart(chain, wallet));
      const { kind, index } = selectWorst(parts.map((part) => part?.kind));
      // A CLEAN must end at once, but any other change can wait for the awaited parts, which may supersede it.
      if (isAnyAwaited && !parts[index] && this.#chains[index].status !== "silent") continue;
      const cursor = this.#computeCursor(wallet, kind, index);
      const mayHaveUnseenEvent = reportedCursor & eventCursorBit && this.#chains.some((chain) => !chain.parts.has(wallet));
      if (cursor === reportedCursor || mayHaveUnseenEvent) continue;
      const key = parts.map((part) => part?.cursor).join();
      if (changes.has(key)) changes.get(key)?.wallets.push(wallet);
      else changes.set(key, this.#buildChange(wallet, index, cursor));
      this.#cursors.set(wallet, cursor);
    }
    if (!isAnyAwaited) this.#outdatedWallets.clear();
    const pendingCounts = this.#chains.map(({ status, pendingCount }) => (status === "silent" ? 0 : pendingCount));
    return create(StreamVerdictsResponseSchema, {
      changes: [...events, ...changes.values()],
      pendingCount: isAnyAwaited ? this.#cursors.size : Math.max(...pendingCounts),
      cleanVerdictsCurrent: !isAnyAwaited,
    });
  }

  /** Reports whether any chain is awaited. */
  #updateStatuses(): boolean {
    for (const chain of this.#chains) {
      const isSilent = !!chain.failure || performance.now() > chain.silenceTime;
      if (isSilent !== (chain.status === "silent")) this.#outdatedWallets = new Set(this.#cursors.keys());
      chain.status = isSilent ? "silent" : chain.isConfirmed ? "current" : "awaited";
    }
    return this.#chains.some(({ status }) => status === "awaited");
  }

  /** The events of a wallet that the subscriber has as EVENTS_FOUND wait for the awaited chains, which its cursor may include. */
  #takeEvents(isAnyAwaited: boolean): VerdictChange[] {
    return [...this.#events].flatMap(([wallet, events]) => {
      const reportedCursor = this.#cursors.get(wallet) ?? 0n;
      if (isAnyAwaited && reportedCursor & eventCursorBit) return [];
      this.#events.delete(wallet);
      this.#cursors.set(wallet, events[events.length - 1].cursor);
      return events.slice(events.findIndex(({ cursor }) => cursor === reportedCursor) + 1);
    });
  }

  #computeCursor(wallet: string, kind: VerdictKind, chainIndex: number): bigint {
    if (kind === VerdictKind.CLEAN) return cleanCursor;
    return kind === VerdictKind.EVENTS_FOUND
      ? this.#computeEventCursor(wallet)
      : hashPart(this.#chains[chainIndex], wallet) | reasonCursorBit;
  }

  /** Identifies the wallet's latest event on each chain, whatever the order of the chains. */
  #computeEventCursor(wallet: string): bigint {
    return this.#chains
      .filter((chain) => getPart(chain, wallet)?.kind === VerdictKind.EVENTS_FOUND)
      .reduce((cursor, chain) => cursor ^ hashPart(chain, wallet), eventCursorBit);
  }

  /** Returns the wallet's combined verdict, which the part of chainIndex decides. */
  #buildChange(wallet: string, chainIndex: number, cursor: bigint): VerdictChange {
    const parts = this.#chains.map((chain) => {
      const received = getPart(chain, wallet);
      if (!received) return createUnavailablePart(chain.required, chain.failure ?? unconfirmedError);
      const { kind, reason, remedy, event, eventClaimId } = received;
      const verdict = { kind, reason, remedy, event, eventClaimId };
      const { chain: name, registryId } = chain.required;
      return create(VerdictPartSchema, { chain: name, registryId, commitIndex: chain.commitIndex, verdict });
    });
    const change = { wallets: [wallet], cursor, parts, kind: selectWorst(parts.map(({ verdict }) => verdict?.kind)).kind };
    if (cursor === cleanCursor) return create(VerdictChangeSchema, change);
    const { chain, verdict: { reason, remedy, event, eventClaimId } = {} } = parts[chainIndex];
    const needsWalletClaim = getPart(this.#chains[chainIndex], wallet)?.needsWalletClaim;
    return create(VerdictChangeSchema, { ...change, chain, reason, remedy, event, eventClaimId, needsWalletClaim });
  }
}

/** Returns undefined for a part that is CHAIN_UNAVAILABLE or has not arrived. */
function getPart(chain: MergedChain, wallet: string): VerdictChange | undefined {
  const part = chain.parts.get(wallet);
  return chain.status !== "silent" || part?.kind === VerdictKind.EVENTS_FOUND ? part : undefined;
}

function hashPart(chain: MergedChain, wallet: string): bigint {
  const cursor = getPart(chain, wallet)?.cursor ?? 0n;
  const hash =
    chain.hashes.get(cursor) ?? BigInt(sha256(stringToHex(`${chain.required.registryId} ${cursor}`))) % reasonCursorBit;
  chain.hashes.set(cursor, hash);
  return hash;
}
