# The source's CPU time for a claim

## Problem

A claim of the standard mix cost the source 880 to 1,500 µs, against a roofline of 62 and a target of 300. Hashing was a third of that. Groups of 8 events had stored
nodes, but every level above them was hashed again. That looked cheap for a block of 75 events. But one block in 2,000 has thousands, and 3.5% of all members are in
those, so a member's block has 335 events on average, and needed about 50 hashes and 2.7 kB of table.

## Format 2 of the tables

A table now has every node from the groups upward, and the events root. A proof copies its siblings, and hashes only the path from its groups to the root, which is
compared with the header once, when the table is built. The Bloom filters of subjects lie together, so the search reads 2 bytes an event. A task takes its 128 blocks through
each step together, so that their cache misses overlap.

## Options

One undivided source on the `medium` chain, on 5 cores that it shares with 64 callers, through HTTP without batches: `BCR_BENCH_UNBATCHED=1 BCR_BENCH_SOURCE_URLS=... go test
./internal/source/endtoend -run '^$' -bench RunningSource/mix -benchtime 15000x`. The variants alternated three times. The load average was 107 to 310 on 32 virtual cores, which
inflates CPU time by a factor that changed between rounds, so compare within a column.

| Variant | µs a claim | Bytes an event | Tables of the `full` chain |
|---|---|---|---|
| Format 1 (7f4180d6) | 1,648; 1,747; 2,178 | 8.5 | 26 GB |
| Format 2, groups of 8 | 1,233; 1,560; 1,553 | 12.8 | 38 GB |
| Groups of 4, without the heap ballast | 902; 1,386; 1,431 | 22.9 | 69 GB |
| **Groups of 4** | 874; 1,347; 1,442 | 22.9 | 69 GB |
| Groups of 2 (`eventsPerFilter = 2`) | 939; 1,213; 1,291 | 44.9 | 135 GB |
| Whole trees and known log indexes (an earlier prototype, without HTTP or checks, on a quiet machine) | 99 to 127, from 630 | 72 | 216 GB |

Groups of 4 take 53 to 77% of format 1's time. Groups of 2 gain at most a tenth more for twice the disk, which 8 machines of 25 GB lack beside their index. A store takes groups
of 4 if its tables then stay under 12 GB, so the `full` chain has them from 6 shards. An EVM chain's size is not known in advance, and its cost is in decompressing
frames of 64 events, so it has groups of 8.

Wrong guess: that the heap ballast would gain a tenth. `growslice` was 9% of a profile, because each collection emptied the pools of builders. With builders that are
sized once, the ballast gains 0 to 3%. Batches from the Go client took 1,232 to 1,307 µs, just after the third round.

Considered: a sorted list of (subject, emitter, group) in each table, for a search in constant time. It would add 10 bytes an event, and the scan that it replaces is 4% of a proof.

## What stands in the way of 300 µs

10,000 members took 3.0 µs each on one core of the busy machine, without HTTP. The profile is flat:

| Part | Share |
|---|---|
| Generating the group's 4 events | 20% |
| Matching, packing and hashing them | 23% |
| Copying siblings, which miss the cache, and hashing the path | 22% |
| Loading and searching the table, with `mincore` | 15% |
| Compression, copies, the members root | 12% |
| The index | 4% |

So proving alone is about 450 µs a claim on that machine. Only whole trees remove the first two rows, and they need 16 machines' disks without replicas. A sharded source
adds the [calls between shards](source-shards.md#calls-between-shards), and sends most proofs twice.
