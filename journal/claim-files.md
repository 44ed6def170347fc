# Claims outside the LSM

## Problem

On a cluster, apply took 35 to 45 µs a claim, and a tick settled at most 512 claims, so settlement fell behind above about 10,000 a
second. In a profile of `BenchmarkSealAndFinalize`, 56% of apply was insertion into the memtable's skip list, and flushes and compactions
took three quarters as long as apply. Most of those keys and bytes are written once and never change.
[state-writes.md](state-writes.md) estimates the roofline at 15 µs.

## Options

| Option | Result |
|---|---|
| The prototype: one memory-mapped file, and ids in memory that a start rebuilds (c9375ef) | 19,700 seals a second in place of 16,600. Its memory and start time grow with history, and it has no snapshots or crash recovery. f0c5c38 is the last of the prototypes. |
| Append-only logs behind the same logical keys (chosen) | Snapshots and the state hashes of released rules stay the same. |
| Ids in a hash table on disk | Not built: each claim would dirty one random page. |
| Ids and addresses in sorted runs of 16-byte entries, with Bloom filters on disk (chosen) | It removes three random keys for a claim from Pebble, and an absent id costs one read of 64 bytes in each run. |
| The feed and proven events in logs too | Not built. The feed has one key for a tick, and both tables already grow only at their end. |
| Rewrite the claims at the upgrade | Copying 20M claims through a snapshot takes 94 s, and the upgrade may take 10 s. |
| Leave earlier claims in Pebble (chosen) | Two read paths, and slower lookups of those claims until a snapshot moves them. |

Pebble flushes when it chooses, so syncing the logs in `Store.Sync` is not enough. They are synced when a flush creates its first table.
Without that line, every seed of `TestPowerLossAtAnyWriteLeavesTheClaimFilesConsistent` fails.

## Result

`go test ./internal/registry -run '^$' -bench SealAndFinalize -retained 6000000 -benchtime 1000000x`, in µs of CPU for a claim on one
replica. Both commits ran at the same time on each of three machines of 8 cores. The logs and the index were built together, so
the gain of each by itself was not measured.

| Commit | Apply (seal and tick) | Background | Reads before a seal | Bytes on disk |
|---|---|---|---|---|
| 4bd7c43 | 26.6, 25.5, 27.2 | 35.9, 35.3, 48.4 | 4.6, 4.9, 5.4 | 1,080 |
| 29fe44e | 19.0, 15.5, 18.3 | 24.7, 18.3, 21.0 | 3.4, 2.9, 3.4 | 1,131 |

The remaining runs include the first version of the wallet records. At 17.5M to 18M claims, alone on a machine, apply took 18.4 µs, the
background 12.8 µs and the longest tick 3.7 ms (one run). These variants, one line each, ran together on two machines at 3M claims:

| Variant | Apply | Background | Kept |
|---|---|---|---|
| As committed | 21.1, 28.9 | 21.9, 22.6 | |
| A base level of 16 MiB | 21.1, 29.5 | 18.9, 19.7 | no: under 3% of a replica's CPU |
| Memtables of 4 MiB | 19.9, 27.6 | 35.6, 36.3 | no |
| No balance is written, which bounds the gain of deferring those writes | 17.0, 23.6 | 23.0, 23.3 | no: under 3%, and views would need an overlay |

What remains in apply is mostly the skip list (42% at 29fe44e), for balances and wallets. The index takes 9% and the logs 5%.

## Settlement

A tick now finalizes up to 1,024 claims plus two for each window that it starts, and at most 4,096. At about 3 µs a claim, the largest
tick should take about 13 ms. The prototype's cap of 8,192 would double that wait for a refutation. The base matters when a peak ends: its
claims still fall due at the peak's rate, with no new seals to raise the limit.

## Migration

v0.3.0's code wrote a state of 20M final claims and 9.5 GB. These times are of the state alone, without a cluster.

| Step | Time |
|---|---|
| First open by the new code, with the tables evicted from the page cache | 0.49, 0.47 and 0.57 s |
| Its first 100 seals and a tick | 0.13 to 0.15 s |
| Snapshot and restore, after which both states have the same hash and the copy has 12.0 GB | 94 s |
| Open of the copy | 0.15 s |
| Reading a random claim by sequence, by id and by subject | 0.8 to 1.0 ms in Pebble with a cold cache, and 0.11 to 0.15 ms in the copy with a warm one |

## Costs and wrong guesses

- The logs are not compressed. That costs 5% of disk on the standard mix, and 26% on the state above, whose claims share one account.
- Each log was one file at first. The harness shares an aged state between replicas through hard links, and would have copied gigabytes, so logs have segments.
- I expected to remove a scan for missing bodies from every start. Its cursor was already stored. A restore from a backup did not set it, and now does.
- A merge that included claims which a crash then loses would force a rebuild of the whole index. So only runs of durable claims are merged.
