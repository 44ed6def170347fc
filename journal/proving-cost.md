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

## What stood in the way of 300 µs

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

On the cluster, 8 shards took about 2,300 µs a claim in all, against 2,600 to 2,700 with format 1 and no batches (one run and two). That run was partly uncached, overloaded and short of
processors: see [Proofs from uncached files](uncached-proofs.md#on-the-cluster). Proving was 34% of its first 10 s, of which half was loading tables.

## Format 3

Three changes to that profile:

- **A checksum replaces the hashed path.** Each group stores 32 bits over its top node, its siblings and the event count. A proof hashes its group and compares that, instead of hashing about six more nodes.
  It detects accidental corruption only, which is all that the root in the same table did. The registry verifies every proof anyway.
- **A filter of subject and emitter** for each group rejects most false candidates before their events are read. The emitter filter could not, because the busiest token is in nearly every group.
- **Groups of 2** where the tables then stay under 12 GB: from 12 shards of the `full` chain.

`BCR_BENCH_SOURCE=... go test ./internal/source/simulated -run '^$' -bench Prover/distinct -cpu 1`, on 300,000 blocks, in ns a member. Runs one after another differed by a third and showed nothing.
So all variants ran at the same time on one core, and each time is divided by their number. Three rounds, at a load average of about 50:

| Variant | ns a member | Bytes an event |
|---|---|---|
| Format 2, groups of 4 | 3,345; 3,258; 3,488 | 23 |
| Checksum and filter, groups of 8 | 3,798; 3,782; 4,030 | 14 |
| The same, groups of 4 | 2,517; 2,730; 2,674 | 25 |
| **Groups of 2** | 2,238; 2,371; 2,390 | 47 |
| Whole trees (`minGroupSize = 1`) | 2,167; 2,248; 2,324 | 89 |
| Groups of 2, read back into huge pages (`MADV_HUGEPAGE` in `extendMapping`) | 2,607; 2,525; 2,739 | 47 |

Three more rounds, at a load average of about 100. Each row includes those above it:

| Variant | ns a member |
|---|---|
| Format 2, groups of 4 | 5,249; 5,677; 5,172 |
| Groups of 2 as above | 3,564; 4,352; 3,621 |
| A quarter of the calls of `mincore` | 3,523; 4,225; 3,536 |
| **Prefetching a group's siblings before its events are read** | 3,306; 3,743; 3,283 |

Wrong guesses: whole trees were expected to be several times faster, as in the prototype. They gain 3 to 5% over groups of 2, because the sibling that they need not compute is one more cache miss. Huge pages were expected to
save misses of the TLB, and were slower; we did not find why. The checksum and the filter were not timed separately.

**For real blocks** the checksum and the filter apply, but not the small groups: decompressing a frame of 64 events dominates. `./internal/source/evm`, `Prover` went from 13.7, 12.7 and 12.1 µs a member to 10.8, 10.8 and 10.7.
So the figures of the simulated chain understate a real source's cost about threefold.
