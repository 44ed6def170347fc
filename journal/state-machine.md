# The state machine's storage

[state-writes.md](state-writes.md) has the later changes to the keys and to the options of Pebble.

## Problem

Apply is one thread on every replica. It must carry 10,000 seals and 10,000 finalizations a second with room to spare, hold
2M open and 18M retained claims in 4 GiB of heap, reopen in seconds, and never keep a refutation waiting for 50 ms.

## Layout

| Question | Options | Choice |
|---|---|---|
| Open claims | A deadline heap in memory, rebuilt at start; a queue in Pebble | The queue. The heap was not built: its rebuild grows with the open claims. |
| Claims that await the sweep | Queue by deadline and skip the unswept ones; queue only once swept | The latter. Watermarks pass claims in seal order, so one cursor is enough and lagging watchers cost no work. |
| Window starts | Rewrite each claim at the first tick; one key per tick | One key per tick. |
| Feed | A record per decision; derive seals from the claim table | Derived. A tick stores only the list of sequences that it settled. |
| Pebble's WAL | On and unsynced; off | Off. The Raft log has the same entries. Not compared by measurement. |
| State hash | A running hash of the writes; a scan of a snapshot pinned by a log entry | The scan, since a running hash cannot see damage on disk. |

## Speed

I estimated 20 µs for a claim from seal to finalization, from 0.5 µs per memtable insertion. The first version took 67 µs.
Half of apply was cache misses in the memtable's skip list, and flushes and compactions took another 44 µs on other threads.

`BenchmarkSealAndFinalize`, 1M claims in batches of 200. The variants of one run ran at the same time, on a machine with a load
of 80 to 110, once each. So compare the process's CPU seconds, which include building the claims, and only within a run.

| Run | Variant | CPU s | Apply µs | Written MB | Kept |
|---|---|---|---|---|---|
| 1 | First version | 137 | 122 | 2,374 | |
| 1 | With the next four changes | 96 | 90 | 1,791 | |
| 1 | ... without the balance cache | 111 | 106 | 1,856 | cache kept |
| 1 | ... without `absent_at_index`, which replaces the id lookup by a set of recent ids | 110 | 106 | 1,819 | field kept |
| 1 | ... without sorting each batch | 101 | 93 | 1,803 | sorting kept |
| 1 | ... without file boundaries at append-only tables | 99 | 93 | 2,159 | boundaries kept |
| 1 | ... with 8 MiB memtables in place of 32 | 105 | 85 | 2,255 | no |
| 1 | ... without read-triggered and tombstone compactions | 96 | 92 | 1,803 | no |
| 1 | ... with `L0CompactionThreshold` 8 in place of 4 | 81 | 90 | 1,263 | yes |
| 2 | The same again | 78 | 52 | 1,263 | |
| 2 | ... without compression | 72 | 51 | 1,455 | no: more disk |
| 2 | ... with row blocks in place of columnar ones | 67 | 51 | 1,160 | yes |

What remains is flat: in a tick, 35% is memtable insertion and 30% is reading claim records.

## Speed on the standard mix

At 7,000 claims/s, apply was 9% of the replicas' CPU, and its thread was the first to saturate. Positions and inline bodies
are 60% of the bytes that Pebble flushes. `BenchmarkSealAndFinalize/standard`, in µs a claim. The variants of one run ran at
the same time, at a load average of 45 to 80, so compare only within a run. CPU includes building the entries.

| Run (claims) | Variant | Apply | CPU | Kept |
|---|---|---|---|---|
| 3 (400,000) | Pebble's indexed batch, copied in key order | 44.7 | 78.2 | |
| 3 | `writeBuffer`, which indexes only tables that are read | 41.7 | 73.5 | yes |
| 3 | ... with 8 MiB memtables | 35.1 | 89.2 | no |
| 3 | ... with glibc's huge pages | 39.5 | 70.8 | no: needs an environment variable |
| 3 | ... without compression in level 0 | 40.7 | 72.8 | yes, see below |
| 4 (800,000) | `writeBuffer` | 60.4 | 87.8 | |
| 4 | ... with files buffered by 256 KiB | 60.4 | 83.4 | yes |
| 4 | ... with values over 256 bytes in blob files, which needs columnar blocks | 61.7 | 99.3 | no, although it writes 23% less |
| 5 (300,000, twice) | Buffered files | 50.3, 38.7 | 72.8, 67.7 | |
| 5 | ... and cursors that step to an adjacent key | 47.7, 38.3 | 72.0, 66.7 | yes |
| 5 | ... and vtprotobuf's decoding of seals and claim records, without copies | 43.3, 33.2 | 67.3, 59.2 | yes |
| 5 | ... and 16 MiB memtables | 34.4, 30.0 | 69.5, 63.0 | no |
| 6 (1M) | As in run 5, with 32 MiB memtables | 54.5 | 88.5 | |
| 6 | ... with 64 MiB memtables | 61.1 | 86.3 | no, see below |
| 7 (1.5M) | As in run 5, with 32 MiB memtables | 40.2 | 87.2 | |
| 7 | ... with `L0CompactionThreshold` 24 | 39.6 | 71.9 | no, see below |
| 7 | ... and `LBaseMaxBytes` 64 MiB | 40.1 | 69.8 | no |

I committed the threshold of 24 (2d61dfd), because a benchmark of verdicts on an idle database showed no cost. That was
wrong: during writes, level 0 is up to 12 files deep and every lookup probes each. The remaining options were therefore compared
inside one cluster, with different options on each replica: the standard mix at 10,000 claims/s with 10 watchers, on tmpfs.
Each cell is CPU seconds in 33 s, from one run. Id lookups are scaled to an equal share of the submissions.

| Run | Options of the replica | Apply | Flushes | Compactions | Verdicts | Id lookups | Sum |
|---|---|---|---|---|---|---|---|
| 8 | Threshold 8 | 14.6 | 2.3 | 5.5 | 7.2 | 2.9 | 32.5 |
| 8 | Threshold 24 | 15.4 | 2.5 | 3.6 | 8.9 | 4.9 | 35.3 |
| 8 | Threshold 8, one-level table indexes | 15.4 | 2.5 | 6.8 | 7.3 | 3.4 | 35.4 |
| 9 | Threshold 8 | 15.6 | 2.5 | 6.5 | 7.5 | 3.5 | 35.6 |
| 9 | ... with restart points every 4 keys | 15.1 | 2.4 | 6.7 | 7.6 | 2.8 | 34.6 |
| 9 | ... without compression in level 0 (chosen) | 14.8 | 1.9 | 5.8 | 6.7 | 3.2 | 32.4 |
| 9 | ... with 64 MiB memtables | 16.4 | 2.5 | 3.9 | 8.2 | 3.9 | 34.9 |
| 9 | ... with the last two | 15.9 | 1.9 | 3.7 | 7.4 | 3.5 | 32.4 |
| 10 | Threshold 8, two replicas | 13.7, 13.4 | 2.2, 2.4 | 6.2, 6.7 | 8.0, 7.6 | 3.1, 2.3 | 33.2, 32.4 |
| 10 | ... with `MADV_HUGEPAGE` on all heaps | 13.6, 12.3 | 2.4, 2.3 | 6.7, 6.7 | 7.2, 7.1 | 2.9, 2.1 | 32.8, 30.5 |

Differences under about 2 s are noise. I also committed the larger memtable (e8a4270), because compactions grow with the
state, and reverted it. A restart replays what the memtable held, and after a mass expiry it took 2.9 s instead of 1.2 s.

Half of apply is still the memtable's skip list: six searches a claim, each a chain of cache misses. Inserting from several
threads would split the atomic batch, and was not built. Decoded checkpoints are now cached. This benchmark has only one, but
decoding them was 13% of apply in a profile with replicas 80 ms apart.

## Mass expiry

At first a tick finalized up to 512 claims, about 10 ms, and the leader proposes ticks early while work is left. I assumed that this bound
was enough. `BenchmarkFullRegistry` showed otherwise: the leader appended an early tick every 10 ms whether or not the last one
was applied, so a slow apply let them pile up ahead of refutations. It now waits while a committed tick is unapplied.

| Early ticks | Load average (32 cores) | Slowest refutation before the expiry | While 100,000 claims expire |
|---|---|---|---|
| Every 10 ms | 30 to 44 | 16 ms | 38 ms |
| Every 10 ms | 108 to 175 | 29 and 58 ms | 1,377 and 1,942 ms |
| After the previous one is applied | 19 to 42 | 11 and 29 ms | 23 and 68 ms |
| After the previous one is applied | 115 to 208 | 44, 28 and 42 ms | 147, 104 and 127 ms |

That left little margin, because such ticks can keep the leader's apply fully busy, and a slower follower then falls behind.
A smaller constant would limit finalization at peak, where the leader gets few ticks in. So the limit is now 128 plus the
claims sealed since the previous tick, up to 512. The benchmark also became stricter: each expiring claim has its own
account, whose balance is not cached.

On an idle machine, with `-scale-retained 10000 -scale-open 500000`, the slowest refutation took 12, 18 and 13 ms during
the expiry, and 8, 8 and 12 ms before it. With 2M open claims, at a load average of 10 to 20, it took 16 and 18 ms, and 16 and
17 ms before. A third such run, beside a fault workload on the same disk, failed because a replica reported a stalled disk.

The old limit was not run under these conditions. The cost is that the expiry takes 8.4 to 9.0 s, where 512 claims every 10 ms
would take 2 s.

## Assumptions about Pebble v2.1.7, read against its source

| Assumption | Finding | Consequence |
|---|---|---|
| A write error comes back as an error | No. A manifest error calls `Fatalf`, a marker's directory sync panics, and a failed flush is retried without a backoff. | My first fix made `Fatalf` return and refused later writes. A test that fills the disk at each write in turn then hung in `Open`, which waits for a flush. `internal/base/failstop` now discards writes after the first error, and the store reports it. |
| `Get` uses bloom filters | Not those of the lowest level, which only an iterator option enables. | Ids and wallets are looked up with `SeekPrefixGE` and `UseL6Filters`. |
| Keys that share a prefix keep their values beside them | Not by default: suffixes are taken for MVCC versions. | `DisableValueSeparationBySuffix`. |
| A corrupt block is an error | The default listener calls `Fatalf`. | The listener fails the database, and the files are quarantined. |
| `SingleDelete` is safe for a key that is set once | Yes. A replay after a crash sets it again only if the first write was lost. | Used for open spans only. |
| A snapshot can be taken inside a batch | No. | An audit's pin splits the batch, and a replay skips entries that the state already holds. |
| `CacheSize` bounds resident memory | It bounds live allocations. With glibc's allocator, a replica on 20M claims reached 1.1 to 1.3 GiB with a 384 MiB cache. | Documented. With `MALLOC_ARENA_MAX=2` it reached 0.7 GiB (one run); its cost in speed was not measured. |

## Durability and failures as built

A marker file names the current generation of the Pebble database. Installing a snapshot fills the next generation and then moves the
marker, so a crash leaves the old state or the new one. Pebble's write-ahead log is off: each batch of entries is one atomic write with
its index, and a restart applies the Raft log again from the last flush. While claims are due, the leader proposes a tick every 10 ms.

After the first failed write, fsync or checksum, the replica writes nothing more to that database, and answers
`REASON_STORAGE_FAILURE`. It then reopens the last durable state, and answers `REASON_RECOVERING` until it is past the
highest commit index that it had served.

A wallet's proven events are each omission, each member of a series claim, and of other claims' members the last one per term. If an unfreeze has revoked a
matching one, a verdict looks for an earlier member in the bodies of the wallet's claims that cross the last good height. If no
reachable replica has such a body, the verdict fails with `REASON_UNAVAILABLE`.
