# The state machine's storage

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

## Mass expiry

A tick finalizes at most 512 claims, about 10 ms, and the leader proposes ticks early while work is left. I assumed that this bound
was enough. `BenchmarkFullRegistry` showed otherwise: the leader appended an early tick every 10 ms whether or not the last one
was applied, so a slow apply let them pile up ahead of refutations. It now waits while a committed tick is unapplied.

| Early ticks | Load average (32 cores) | Slowest refutation before the expiry | While 100,000 claims expire |
|---|---|---|---|
| Every 10 ms | 30 to 44 | 16 ms | 38 ms |
| Every 10 ms | 108 to 175 | 29 and 58 ms | 1,377 and 1,942 ms |
| After the previous one is applied | 19 to 42 | 11 and 29 ms | 23 and 68 ms |
| After the previous one is applied | 115 to 208 | 44, 28 and 42 ms | 147, 104 and 127 ms |

## Assumptions about Pebble v2.1.7, read against its source

| Assumption | Finding | Consequence |
|---|---|---|
| A write error comes back as an error | No. A manifest error calls `Fatalf`, a marker's directory sync panics, and a failed flush is retried without a backoff. | My first fix made `Fatalf` return and refused later writes. A test that fills the disk at each write in turn then hung in `Open`, which waits for a flush. `internal/failstop` now discards writes after the first error, and the store reports it. |
| `Get` uses bloom filters | Not those of the lowest level, which only an iterator option enables. | Ids and wallets are looked up with `SeekPrefixGE` and `UseL6Filters`. |
| Keys that share a prefix keep their values beside them | Not by default: suffixes are taken for MVCC versions. | `DisableValueSeparationBySuffix`. |
| A corrupt block is an error | The default listener calls `Fatalf`. | The listener fails the database, and the files are quarantined. |
| `SingleDelete` is safe for a key that is set once | Yes. A replay after a crash sets it again only if the first write was lost. | Used for open spans only. |
| A snapshot can be taken inside a batch | No. | An audit's pin splits the batch, and a replay skips entries that the state already holds. |
| `CacheSize` bounds resident memory | It bounds live allocations. With glibc's allocator, a replica on 20M claims reached 1.1 to 1.3 GiB with a 384 MiB cache. | Documented. With `MALLOC_ARENA_MAX=2` it reached 0.7 GiB (one run); its cost in speed was not measured. |
