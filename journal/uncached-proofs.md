# Proofs from uncached files

## Problem

On the cluster, a claim of 10,000 members took 7 s at p99 when 5 to 16% of a source's files were not in the page cache. The target is 0.5 s with half of them uncached.

Each member needed three random pages: an offset, a table and a header. They were read through a mapping, one page fault after another, so a
claim's reads in flight were at most the source's workers. A fault also blocks its thread's share of the Go scheduler.

## Options

A new process on the `medium` chain, with a random half of each file evicted in pieces of 64 KiB, proves 12 claims of 10,000 members one after another on 5 cores.
The three variants alternated three times, at load averages of 100 to 230. The machine's disk is virtual and fast, so the fault count is the figure that carries over.

| Variant | Slowest of the 12, s | Major faults | Read |
|---|---|---|---|
| Format 1 (7f4180d6) | 1.66; 1.11; 1.13 | 42,000 | 215 MB |
| Format 2, without prefetch | 0.95; 0.48; 1.45 | 60,000 | 286 MB |
| **Format 2, with prefetch** | 0.23; 0.23; 0.39 | 3,600 | 286 MB |
| The same, all cached (one run) | 0.09 | 3 | 0 |

A task now locates its 128 tables, asks the kernel for all of them with `MADV_WILLNEED`, and only then reads. It does the same for their offsets, and for the frames of real blocks.

Wrong guess: that storing the events root in the table, which removes the read of the header, would lower the faults by itself. The tables of format 2 are
2.7 times larger on this chain, so the 12 claims shared fewer pages, and the faults rose.

## When to prefetch

The advice is a system call for each table, which would add about half to a cached proof. So a task first tests every 16th page with `mincore`, and advises only if
one is missing. That costs 3.4% of a cached proof. With half of the pages uncached, a task fails to notice once in 256 times. With 5% it often does not notice, but then
has only about six faults. A task of under 9 blocks tests nothing.

Not built: a flag that a slow task sets, which a preempted thread would also set; `pread` from many goroutines, which cost 40% on cached tables in [Proving](proving.md); and
reading all files at start, which does not help once they exceed the memory.

## On the cluster

**The target is missed on the cluster under load.** In one run of the whole book on 8 shards without replicas, the machines had dropped much of their page cache while idle, and
each shard read 4 to 6 GB of its about 11. Large claims took 0.13 s at the median and 19 s at p99, including refusals and retries. In an earlier run, with format 1 and up to 1.4 GB
read, they took 0.07 and 4.4 s. The book ran at 4,000 claims a second for its first 90 s, and some large claims were refused for up to 97 s. The larger tables have more to lose, which the choice of groups of 4 did not weigh.

The run does not isolate the disk. It was a closed loop that the shards refused 230 times a second each, and the host stole up to half of some shards' processors. A large claim
waits for every shard. In the worst 20 s, the slowest shard's disk was 70 to 85% busy and it lost 4 of 8 cores, while others idled. Single large claims on an otherwise idle
cluster were not measured.

## Reading the file back

Under load, nearly every page is needed within seconds, so random reads only fetch the whole file in the slowest order. The first miss now starts one sequential pass, if the file is at most half of the memory. A miss is also
remembered for a second, so that small tasks prefetch too, and one page in 64 is tested.

Eight new processes on the `medium` chain had a random half of their tables evicted, and served 6,000 claims to 512 callers on 4 busy cores (`RunningSource/routed`). Three alternating rounds:

| | p99, s | Slowest, s |
|---|---|---|
| b6730c29 | 4.5; 3.5; 2.8 | 7.0; 6.4; 4.4 |
| Now, with tables of twice the size | 2.3; 1.4; 1.4 | 3.3; 2.3; 1.8 |
| Now, all cached, in other rounds | 0.8; 0.6; 0.7 | 1.5; 1.2; 1.3 |

The second row includes [parts from the shards](claim-parts.md), so the pass was not timed by itself. **The target of 0.5 s is missed,** here even with cached files, since 512 callers queue for 4 cores. On the cluster, a pass over 9 GB would take
10 to 25 s, and claims are slow until then. The index still faults in pages of 2 MiB, one at a time.

## With table format 4

An undivided source of 300,000 blocks had a random half of its tables evicted in pieces of 64 KiB. It shared 4 cores with its callers, at load averages of 70 to 100. The versions alternated three times.

| | f61418b3 | Format 4 | Format 4, all cached (one run) |
|---|---|---|---|
| The slowest of 30 lone claims of 10,000 members (`RunningSource/large`), s | 0.07; 0.06; 0.07 | 0.10; 0.18; 0.10 | 0.03 |
| p99 of 6,000 claims from 512 callers (`RunningSource/routed`), s | 1.03; 0.78; 1.09 | 0.69; 0.84; 1.02 | 0.44 |

**Lone claims meet the target of 0.5 s, and a saturated source misses it.** The slowest lone claim became slower, and we did not find why. Under saturation, the read-back and the advice double the CPU time, from 400 to between 610 and 760 µs a claim, and the queue doubles with it.

At full size the disk is the limit. At 30,000 claims a second, each of 16 shards proves 285,000 members a second, so half of its tables would need 140,000 random reads a second until the file is back. No change was made for this.
Not built: a second prefetch for tables of over 32 KiB, whose entries and differences still fault one at a time.

## At a fixed rate

A closed loop of 512 callers measures its own queue. `RunningSource/paced` instead starts 1,000 claims a second, and gives the p99 of those with over 5,000 members. A run has 4,000 claims, so that is the slowest of about 35.
New processes served 1M blocks on 4 cores, with a random half of the tables and their offsets evicted in pieces of 64 KiB. The index was cached. The variants alternated, and each row includes the bold ones above it.

| Large claims' p99, ms | Eight shards that share the cores and the disk | Their major faults | An undivided source |
|---|---|---|---|
| Before | 630; 737; 816 | 1,600 to 2,200 | 195; 278; 251; and 828 in another round |
| **Prefetch up to 256 KiB of a table instead of 32** | 549; 646; 611 | 440 to 510 | |
| **Prefetch all of a claim's tables before its first task** | 733; 694; 505 | 290 to 440 | 150; 139; 196; and 173; 131 in other rounds |
| The read-back has at most 1 MiB in the disk's queue | 616; 756; 1,121 | 310 to 770 | 122; 106 |
| The same, and it rests two thirds of the time (1b4ee90c) | 294 | 600 | 116; 62 |
| No read-back | 149; 333; 234 | 730 to 1,100 | 115; 95, with a file that is still incomplete at the end |

With everything cached, the eight shards took 118 ms. **One source on its machine meets 0.5 s at this rate, and did before in three runs of four. Eight on one machine miss it,** and the read-back is the cause: eight passes at once take the cores and the disk's queue for the first seconds.

Wrong guess: that the pass hurts through the depth of its readahead. A shallow queue alone gained nothing. Prefetching the whole claim shows no gain by itself on the shards either; it stays because a slower disk charges each of a task's two waits.

We kept the full pass. A deployment has one for each machine, and at full load the disk cannot serve the random reads, so that a pass at a third of the speed would prolong the outage. That trade-off needs separate machines, and was not measured.
**A saturated source still misses the target,** cached or not: its large claims queue for a slot, and p99 was 0.9 to 2.4 s with cached tables.
