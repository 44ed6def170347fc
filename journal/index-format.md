# Index format and query path

The index must hold 3 billion events in 7 bytes each, count exactly, and check a claim in 2 µs. The simulated chain
has 2.83 postings an event, so the budget is 20 bits a posting, addresses and keys included.

All timings are from one 32-core machine that other builds and tests loaded (load average 30 to 150). A cache miss
was far slower than on an idle machine, so each pair of versions ran at the same time, once. Differences under about 30%
are noise.

## What is stored

Reasoned, not built: a full position needs 31.5 bits before compression and a height 25.3, so positions would add
about 2.2 bytes an event. The prover reads the block anyway, so a posting is only a height. Fingerprints in place
of addresses would save about 0.5 bytes an event, but a collision adds events that no one can prove, which would hold a
designated watcher's watermark for ever.

Measured bytes an event:

| Version | Blocks | Slots | Lists | Record directories | Key table | Total |
|---|---|---|---|---|---|---|
| 32-byte slots, load factor 2/3 (6f0db03) | 20,000 | 13.01 | 2.96 | 2.83 | 6.26 | 25.09 |
| the same | 1M | 3.48 | 3.37 | 1.44 | 1.42 | 9.72 |
| the same | 4M | 2.38 | 3.48 | 1.08 | 0.66 | 7.60 |
| load factor 8/9 (6212ce9) | 4M | 1.79 | 3.48 | 1.08 | 0.66 | 7.01 |
| 24-byte slots, key filters (f63bab4) | 1M | 1.94 | 3.38 | 1.86 | 1.19 | 8.37 |
| the same | 40M | | | | | 5.79 |

Wrong guess: that the slots would be negligible, with 2M wallets. At 4M blocks, 12.3M of 14.9M addresses occur once. The
chain has Uniswap v3 square-root prices, which are data words between 2^96 and 2^160 and so count as subjects.

## A check without a match

The first design kept a 64-bit signature of a wallet's topics in its slot, so that "never liquidated" would end after one cache
miss. It failed: liquidation topics are rare and so share signature bits with the long tail of application topics,
and any busy wallet sets all of those bits. A Bloom filter of key ids in each record grows with the wallet.

Microseconds a check, before and after each change:

| Change | Chain | Standard mix | Empty, Zipf wallets | Empty, uniform wallets | 256 tokens, any range | 256 tokens, no subject |
|---|---|---|---|---|---|---|
| Bloom filter for the signature, inlined loads, contract lists cached in the plan (f63bab4) | 1M | 3.7, 2.2 | 3.6, 1.3 | 1.3, 1.6 | 119, 107 | 226, 122 |
| Prefetch of slots, groups and ranks (8d4a125) | 1M | 2.1, 1.5 | 1.7, 1.1 | 2.1, 1.1 | 73, 79 | 157, 67 |
| A whole batch through each step, bisection in lockstep (13fc0da) | 40M | 1.7, 1.4 | 1.5, 0.6 | 1.8, 1.1 | 164, 178 | 74, 75 |

Before the prefetch, two load instructions had 57% of the query profile.

## Filters with many matches

Each matching term is a list of its own, and needs a skip table search, a group, and for each end of the range a sample, buckets
and low bits. The estimate was over 2,000 cache lines for 256 lists, which seemed to put 10 µs out of reach.
[Index queries](index-queries.md) has the counted lines and the query path that followed.

## Checksums and pages

Verifying 17 GB at open would take seconds in each of 300 processes, so a process verifies a 4 KiB page when it first reads it.
The cost shows in `BenchmarkFirstCheck`. A record's filter and skip table are verified as a whole, which makes the
first cold check of a very busy wallet read megabytes.

Files are written in aligned 2 MiB blocks, after which Linux mapped 85% to 99% of a segment with huge pages. After an eviction it
mapped none. A random cold fault then took 3.7 ms (the disk's readahead is 8 MiB); with `MADV_HUGEPAGE` it took 0.7 ms and restored
huge pages, so that is used. `MADV_RANDOM` gave 0.55 ms for a cold empty check in place of 5.9 ms, but warms the index 4 KiB
at a time and leaves it in small pages.

## The tail

An append-only log, replayed into a hash table by every reader, would need a second format and a second query path.
The tail is a small ordinary segment instead, rewritten for each block, and a reader lists the directory when a query
fails. That costs a median 7 ms a block, which suits any chain under about 100 blocks a second.

## Forks

An index of a chain that an unfreeze discarded counted 0 for a false claim on the true chain, and a designated watcher
passed it; an end-to-end test reproduces this. The first plan was to distrust such an index only above the last good height.
That is unsound: the index may have followed the other side of the conflict, which can differ below that height. So
an index of an earlier attestor epoch passes no claim at all. The price is one rebuild after an unfreeze.
