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

## Why a running source cost more than its benchmark

`full-book` cost the source 950 µs a claim on one machine, and the benchmark 372 to 414. These are the causes that profiles of whole runs showed:

| Cause | Evidence |
|---|---|
| **The group size.** The benchmark's `medium` chain had groups of 2, and the undivided `full` chain groups of 8. | Books on one busy machine: 456 µs on `medium`, and 662 to 698 on 3M blocks with `group_size` 8. Generating, matching, packing and hashing the eight events was 46% of that profile. |
| **The processor.** The quiet machine of 32 cores has no AVX-512, so every leaf went through `crypto/sha256`. | On the full chain there, hashing was 26% of the time, with groups of 4. With AVX-512 it was 11%, with groups of 8. |
| **Wake-ups.** Each task and each request of a batch had a goroutine. | About 4% on 4 cores. We did not isolate it on 32. |

Wrong guesses: page faults, the TLB, the index and the garbage collector. On the full chain, locating and first touching the tables took 5%, the index 6%, and marking under 1%. All of the kernel took 9%, with 43,000 minor faults a second.
A profile of the load's first 10 s misleads: a quarter of it was `memmove` and `memclr`, probably the first use of heap pages, against 7% later. The 300 watchers add little, since all refutations' proofs were 2%.

## Format 4, and packed groups

**A table stores the XOR of each two siblings instead of both.** A proof always computes one of them, so the XOR gives it the other. That halves the nodes, and so the group size on the same disk: 4 for the `full` chain or a real one, 2 from 7 shards,
and 1 from 13. The price is hashing the path, about 6.5 nodes, which format 3 had removed. In return the path leads to the events root, so SHA-256 checks every sibling and the checksums are gone. An entry has 16 bytes instead of 24.
The tables of the `full` chain grew from 41.6 to 43.3 GB, and a directory of format 3 rebuilt them in 139 s on 32 cores.

`Prover/distinct` as above, on 3M blocks, in ns a member. The variants of a block of rows ran at the same time on one core, three times, at load averages of 40 to 100. Compare within a column of one block.

| Variant | ns a member | Gain by itself |
|---|---|---|
| Format 3, groups of 8 (f61418b3) | 3,412; 2,553; 3,138 | |
| Groups are read as packed bytes, and only an event with the subject's last 8 bytes in a slot of the filter is decoded | 3,057; 2,279; 2,696 | 10 to 14% |
| **Format 4, groups of 4** | 2,717; 1,810; 2,183 | 11 to 21% |
| *Another block:* format 4 | 2,410; 1,980; 1,907 | |
| Prefetching exactly the subject filters, instead of a table's first 256 bytes | 2,356; 1,925; 1,905 | 0 to 3% |
| A builder that is sized once, and no goroutine for a task | 2,329; 1,884; 1,859 | 1 to 2% on one core |
| *Without AVX-512:* format 3 | 6,163; 3,972; 5,092 | |
| All of the above | 4,055; 2,589; 3,321 | 35% |
| [Two leaves at once](hashing.md#without-avx-512) | 3,726; 2,226; 2,929 | 8 to 14% |
| *On `medium`, without the first count:* format 3, groups of 2 | 2,192; 2,112; 1,844 | |
| Format 4 and all of the above, groups of 2, in half the space | 2,108; 2,118; 1,768 | 0 to 4% |
| **The same, groups of 1** | 1,949; 1,934; 1,649 | 8 to 11% |

So the format gains where groups were large, and only pays for its hashed path where they were small. **Real blocks** went from 13.6 to 12.4 µs a member (`./internal/source/evm`, `Prover`, one run of both on one core, not halved),
before the new leaf kernel. The simulated chain's templates are the one change that they do not share.

Not timed by themselves, because each was 1 to 2% of a profile: one search instead of two for an empty scope, a scan instead of a map for a filter of up to 16 contracts, at most one sample of `mincore` a millisecond, and mapped reads for a header's proof.

Failures:

- The first template generator made `ReadBlock` pack each event and decode it again, which slowed builds by a quarter (from 78 ns an event to 98). It now fills an event's own buffer, at 68 to 73 ns against 76 to 79.
- Format 4 first measured 40% slower than format 3. It passed gohashtree a slice of children that was longer than twice the parents, and that library hashes all of them.
- We expected packed groups to gain a third, from a count of instructions. The generator still takes about 70 ns an event, and no single line stands out.

Considered: storing only every third level, which needs 10 bytes an event for groups of 4 against 8 and keeps the checksums. [Earlier](request-path.md) [trials](path-pacing.md) of huge pages and of profile-guided optimization had gained nothing, so we did not repeat them.

## Whole runs

`bcr-harness book run workloads/full-book.json --claims 500000 --borrowers 4096` on the full chain in tmpfs, on the quiet machine of 32 cores, **one run each**. The second has the changes above except the new leaf kernel and the four small ones,
[the new scheduling](prover-scheduling.md#a-claim-on-its-own-goroutine), and `perf` attached for 10 s. Both passed every check. The replicas and watchers also took 10 to 15% less in the second,
with few changes of their own, so that much of the gain may be the machine's.

| | f61418b3 | Format 4 |
|---|---|---|
| Source, µs a claim | 1,090 | **691** |
| Prove: p50; p99; maximum, ms | 48; 4,041; 10,251 | 71; 551; 1,841 |
| Claims a second | 7,676 | 9,629 |

The same two versions alternated on 4 busy cores with AVX-512, for 150,000 claims on 3M blocks with the `full` chain's group size, one replica and two watchers. The source took 662, 695 and 698 µs before, and 379, 477 and 474 after.
The machine was less busy during the 379. With every change it took 415 (one run).

Eight shards of 500,000 blocks hardly gain, because their groups were already small. Both versions ran at once on 4 cores (`RunningSource/routed`): 633, 545, 532 and 573 µs before, and 585, 504, 568 and 512 after. Half of a shard's time is outside its proofs, in HTTP and the scheduler.

## What stands in the way of 300 µs

**The target is missed.** This is the second run above. A roofline is an estimate for 152 members at 3 GHz, with two-way SHA extensions at 20 ns a block, and cache misses that overlap at 10 ns each.

| Part | µs a claim | Roofline | How that is counted |
|---|---|---|---|
| Hashing 4 leaves a member | 126 | 40 | 13 blocks. The new kernel came later. |
| Hashing the inner nodes | 60 | 60 | 10 nodes of two blocks |
| Pairing nodes, and copying siblings | 50 | 15 | 7 misses |
| Generating the events | 86 | 20 | About 130 multiplications |
| Matching them | 43 | 5 | |
| Locating and searching the tables | 90 | 10 | 6 misses |
| The index | 41 | 5 | |
| Compression, the members root, copies | 65 | 15 | 34 kB twice |
| TLS and sending | 44 | 25 | 34 kB at 1.5 GB/s |
| HTTP, decoding, scheduling, refutations | 86 | 15 | |
| Sum | 691 | 210 | |

The design's 62 µs assumed whole trees. With the 14 bytes an event that fit on one machine, hashing alone takes 100 µs on such a processor. No other part has more than a seventh.
Fewer bytes on the wire would save at most the 109 µs of copies and sending, and [no sibling can be derived](claim-parts.md#options).

## Local changes, and their limit

**The target stays missed.** These changes gain about a tenth together. Eight shards on separate machines, in seconds 8 to 18 of a whole book at 82cd6bb5, spent their time like this:

| Part | Share |
|---|---|
| Locating, loading and searching the tables | 15% |
| Pairing and hashing inner nodes | 13% |
| Encoding and sending the response | 12% |
| Matching events, and hashing their leaves | 9% |
| Generating the events | 7% |
| Compressing and joining | 5% |
| The scheduler; the index; refutations | 4% each |
| The rest, mostly HTTP, decoding and the garbage collector | 27% |

The trials below used 1M blocks with the `full` chain's groups: 4 undivided, and 2 on eight shards. The load average was 30 to 50, and equal runs one after another differed by up to a third.
So two versions always ran at the same time, three times: `Prover/distinct` on one core, where equal programs agree within 0.5%, or `RunningSource` over TLS on four.

| Change | Gain by itself | Measured on |
|---|---|---|
| Search a table 3 blocks before its groups are read, and prefetch it 8 before, **instead of** touching all 128 in one loop (1e43dce5) | 5 to 6% **slower** | The prover |
| **The same, after that loop** | 2 to 3% | The prover |
| **One loop for proving and verifying** multiproofs, with the XOR in registers | None; it is less code | The prover |
| **Match by the last 8 bytes of each slot,** and compare without `memequal` | 0 to 2% | The prover |
| **Queue 128 leaves instead of 16** | 8% (one run); it undoes the loss described below | A running source |
| **Recycle a response's proofs,** and take a builder only with a slot | Resident heap 0.7 GB instead of 1.8. CPU time was not separated. | A running source |
| **Divide a large claim into at most 4 parts instead of 20** | 2 to 4%, with `GOMAXPROCS=32` | A running source, at 2,000 claims a second |
| Unroll the search of the filters four times | None | The prover |
| Derive the seeds of all of a transaction's addresses at once | None | The prover |

| All of the kept changes | Before | After |
|---|---|---|
| The prover, ns a member | 1,616; 1,698; 1,783 | 1,531; 1,629; 1,693 |
| The same without AVX-512 | 1,966; 2,141; 2,358 | 1,883; 2,067; 2,246 |
| An undivided source, µs a claim (`routed`) | 386; 331; 379 | 337; 293; 358 |
| Eight shards, µs a claim | 691; 776; 639 | 579; 698; 596 |

Two other runs of the undivided source gained 4 and 7%. The last two rows include [shared filters](claim-parts.md#fewer-requests-and-bytes). Three alternating rounds of the shards, one version after the other, showed nothing: 451, 522 and 597 against 408, 589 and 596.

Wrong guesses:

- That software prefetch would hide the tables' misses. We infer that a prefetch waits for its page walk, so that only a loop of plain loads overlaps many walks.
- That the prover's gains would carry over. At first the running source gained nothing: `hashLanes` had gone from 52 to 73 µs a claim, with the same code. The excess was in its first instructions, when a single call
  followed the generator and its prefetches. Longer queues restored it.
- The last two trials of the first table, and the division into parts, first showed 4 to 5% each. One of the two directories had been evicted and read back in small pages. Comparisons now use the same files, or two fresh copies.

### What stands in the way

- **Hashing is at the processor's limit.** A member of a group of 4 needs 33 SHA-256 blocks. Without AVX-512 they take about 18 ns each, which is 25% of a running source and about 93 µs a claim. With it they take 11 ns.
  Only smaller groups or stored nodes remove them. Groups of 2 would need 79 GB for the undivided `full` chain, and groups of 1 would need 19 GB on each of 8 shards, beside its index.
  Storing both siblings above the two lowest levels would save about 7% for 12% more disk, and would need checksums again (arithmetic).
- **Nothing else is large.** After hashing come `memmove` at 6% and pairing at 5%. No other function of the source has over 3%.
- **A shard's requests.** At 2,000 claims a second from 8 mostly idle shards, a claim costs 1,170 to 1,310 µs if its calls have no batches, and [565 to 630](claim-parts.md#fewer-requests-and-bytes) with them. Without batches the prover is 20% of the profile.
  Each request wakes a thread with cold caches, and the runtime's `sysmon` with it, which alone is 10%.
