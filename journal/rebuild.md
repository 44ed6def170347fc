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
6M claims were not measured. `workloads/rebuild.json` is that run.

| Seconds until it serves, in alternating runs | Unbuffered | 8 MiB of queue at each end (chosen) |
|---|---|---|
| Idle | 14.4, 14.6, 14.4 | 13.2, 12.6, 12.9 |
| 1,000 claims a second | 31.7, 23.8, 29.5 | 25.9, 24.1, 32.1 |
| The seal p99 of those runs, ms | 94, 70, 86 | 115, 109, 220 |

In a profile, the source and the receiver each needed 6.5 to 6.9 s, and an unbuffered pipe made them take turns. I therefore expected the queues to halve the time. They gain a tenth, at 260 MB/s, and nothing under load, where
the p99 is worse. I infer that the shared cores are the limit, so the queues need a run on separate machines, as does the share of a link that a copy uses. The first run under load, before these, took 38.9 s.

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

So **the target is missed** whenever a replica has missed less than about a third of the state, and more than the log, which is retained for 30 s and up to 1 GiB. Pebble's tables are always sent. Those that are keyed by
commit index could be copied locally through the last common seal. The wallet table would need the source to filter by the commit index in its values.

Damage in a linked file is no longer healed by a snapshot in passing. It is found by a later read, and then causes a whole one.

## Membership changes

`cluster add` still waits until the new voter has every pack, so that a replica whose disk is too small is not promoted. `cluster remove` still has a majority read its packs. With
[eviction](log-archive.md#eviction) both skip what the archive has returned, and take as long as the state. Without it they take as long as a rebuild with its packs. Neither was timed.

## Not built

`bcr audit` still starts from zero with every id in memory. A checkpoint for it needs the cursor, the balances, the open claims and the series, and an on-disk set of ids.
