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

## What is left

Not measured on the cluster's disks. With half uncached, the first claim reads about 7,000 pages, so 0.5 s needs 14,000 reads a second from all shards together.
The index still faults in pages of 2 MiB, one at a time, but a listing needs only a few.
