# Rebuilding a replica

## Problem

With state format 4, an empty replica needed 237 s to join 6M claims, and one that had missed 160 MB rewrote all 475 MB. The targets are 120 s, and 1.5 times the missed bytes.

## Where the bytes are

3M claims of the standard mix take 3,364 MB, or **1.12 kB a claim**. The harness's aged state has small bodies inline, which new claims do not. Without those it is 0.96 kB.

| Part | MB | Changes |
|---|---|---|
| Positions | 1,410 | Only at its end |
| Claim records | 551 | Only at its end |
| Inline bodies | 494 | Only at its end |
| Wallet nodes | 298 | Only at its end |
| The index | 164 | Immutable runs; not sent |
| Pebble | 448; about 590 in a snapshot | Anywhere |

## An empty replica

It copies the state, and then serves as soon as a [majority has every pack](catch-up.md#packs). All runs are of 3M claims, with three replicas and the harness on the same 4 cores of a busy machine.
[With evicted positions](state-eviction.md#results), 6M claims take 31 to 37 s.

| Seconds until it serves, in alternating runs | Unbuffered | 8 MiB of queue at each end (chosen) |
|---|---|---|
| Idle | 14.4, 14.6, 14.4 | 13.2, 12.6, 12.9 |
| 1,000 claims a second | 31.7, 23.8, 29.5 | 25.9, 24.1, 32.1 |
| The seal p99 of those runs, ms | 94, 70, 86 | 115, 109, 220 |

In a profile, the source and the receiver each needed 6.5 to 6.9 s, and an unbuffered pipe made them take turns. I therefore expected the queues to halve the time. They gain a tenth, at 260 MB/s, and nothing under load, where
the p99 is worse. I infer that the shared cores are the limit, so the queues need a run on separate machines, as does the share of a link that a copy uses. The first run under load, before these, took 38.9 s.

### The speed of the copy

**Problem.** On [separate machines](whole-book-with-packs.md#a-rebuild-of-6m-claims-under-load) a copy used 170 MB/s of a link of 335 to 391, against a target of 70% of the spare link. I suspected the single stream, the checksums and the window. None of those was the limit:

- The source read the new log before each 256 KiB of state. That read waits for its event loop, which is busy under load, and the state waited meanwhile.
- One goroutine of the receiver decoded the stream, indexed the claims, compressed Pebble's tables and waited for each file's fsync. The tables were 56% of its CPU time, and the checksums under a tenth.

A scratch test copied a state of 2M claims with evicted positions, 1,578 MB, over loopback TCP without TLS. A sleep of 1 ms stood for the event loop, whose real delay I did not measure. Each row adds one change. The rates are MB/s, in three alternating runs.

| 16 quiet cores | The copy | Without the sleep | The receiver alone | The source alone |
|---|---|---|---|---|
| Before | 150, 155, 153 | 227, 244, 255 | 295, 249, 338 | 484, 390, 487 |
| The log is read once in 20 ms | 262, 289, 219 | 255, 267, 180 | 328, 285, 269 | 519, 512, 451 |
| Three goroutines write the tables | 304, 357, 255 | 278, 339, 271 | 476, 474, 383 | 501, 543, 476 |
| Rejected: three goroutines scan the largest tables | 287, 378, 291 | 297, 359, 321 | 423, 525, 382 | 633, 770, 595 |

| 4 cores of a busy machine | The copy | Without the sleep |
|---|---|---|
| The third row above | 220, 233, 225 | 231, 234, 189 |
| The receiver reads its queue without a pipe (chosen) | 262, 272, 239 | 230, 254, 277 |
| Rejected: and the concurrent scan | 281, 286, 302 | 273, 284, 273 |

So the copy is about twice as fast here. The concurrent scan (dfa17c67) adds under a tenth, for a third more CPU time in the scan of a replica that serves. It would also make each checkpoint of the archive take three cores at once.
The receiver now holds up to four tables of 32 MiB in memory.

**What stands in the way.** The stream has the tables in key order, so each one runs at the speed of its slower end. The receiver indexes claim records at about 280 MB/s on one goroutine, and the source scans the wallet table at 226. They are half of the bytes.
The separate machines take two to three times as long to apply a claim, so these two may stay below their link there. The share of a link was not measured again.

## A replica that was away

| Option | Outcome |
|---|---|
| Retain the log on disk until it is as large as the state | Not built. It meets the target at any size, but needs a second copy of the log or a reader of old segments, and applying is slower than copying. |
| Compare hashes of chunks, as rsync does | Not built. Both sides read everything, and random keys change every chunk of the wallet table. |
| Keep the append-only files (chosen) | The receiver hard-links its full segments and index runs into the new generation, and the source omits those values. |

The receiver names its extents and a digest of the last 1,024 values of each file. I first meant to compare the files' own checksums, but a replay and a snapshot give the wallet nodes different first sequences.
Any mismatch, as after a vouch, or a failure to open the links, leads to a whole snapshot.

| Missed | Copied | Time |
|---|---|---|
| Nothing, in one process | 563 of 3,091 MiB | 4.9 s instead of 13.5 |
| 75 s at 2,500 claims a second, about 0.2 GB | About 0.8 GB | 18 s |

So that missed the target whenever a replica had missed less than about a third of the state, because Pebble's tables were always sent.

### Pebble's tables

| Option | Outcome |
|---|---|
| A commit index in every row, or a journal of changed keys | Not built. Both cost apply time, and the rows in memory have no spare word. |
| The receiver sends a hash for each range of keys | Not built. A few percent of changed wallets touch every range. |
| The source infers the changes (chosen) | Most keys or values have a commit index or a sequence. The changed addresses follow from the claims, settlements, transfers and events since the base. |

An inference can be incomplete, for example after a later change of apply. So both sides hash the merged tables, and a difference fails that snapshot and makes the next one whole.
A test takes 320 small snapshots of random logs, of which none may fail.

`go test ./internal/registry -run '^$' -bench Snapshot -benchtime 1x`, one run with 1M claims and 2M wallets, whose whole snapshot has 1,280 MB:

| Missed claims | Copied, MB | For each byte of missed log |
|---|---|---|
| 10,000 | 12.4 | 1.47 |
| 33,333 | 42.8 | 1.34 |
| 100,000 | 118.2 | 1.30 |

That is 1.0 to 1.1 times the state that those claims add. The time still grows with Pebble's tables, which the source reads and the receiver rewrites: 7 to 9 s, against 12 s for a whole snapshot, on busy cores.
The small tables are always sent, of which that of series claims grows by one key for each.

A source that omits gigabytes would send nothing meanwhile, and so none of the new entries that share the stream. It therefore sends one pair after every 4 MiB, which also lets the receiver merge at the same time.

Damage in a linked file is no longer healed by a snapshot in passing. It is found by a later read, and then causes a whole one.

## Membership changes

`cluster add` still waits until the new voter has every pack, so that a replica whose disk is too small is not promoted. `cluster remove` still has a majority read its packs. With
[eviction](log-archive.md#eviction) both skip what the archive has returned, and take as long as the state. Without it they take as long as a rebuild with its packs. They were [timed](state-eviction.md#results) only with it.

## Not built

`bcr audit` still starts from zero with every id in memory. A checkpoint for it needs the cursor, the balances, the open claims and the series, and an on-disk set of ids.
