# Building the index

The target is the headers and index of 40M blocks in 15 minutes, 16 GiB of memory and 45 GB of disk. Every run here shared
the 32-core machine with other work and was made once, except the first row, so CPU time is the steadier figure.

## Shape

Each worker turns 8,192 blocks into a segment on the heap. About 2 GB of those are merged into a file, which is the unit of
resumption. Every 8 files are merged again, and a last merge leaves one segment.

Small segments repeat addresses and keys: 19 bytes an event at 20,000 blocks, 8.4 at 1M and 5.8 at 40M. The inputs and the
output of the last merge exist together, so writing the smallest segments to disk would have needed over 70 GB, and skipping the
middle merge about 46 GB (both computed from those sizes). With it, the peak is 39.7 GB.

## Measurements

| Version | Blocks | Wall | CPU | Peak resident | Load average |
|---|---|---|---|---|---|
| First (6f0db03), index only, two runs | 4M | 52 s, 56 s | 738 s, 703 s | 13.3, 12.5 GiB | 12 to 24 |
| Cache-sized buckets, sorted records, overlapped writing, GC target 25% (6212ce9) | 4M | 42 s | 588 s | 10.1 GiB | 21 to 25 |
| With key filters and a 3 GiB merge lookahead; headers included | 40M | 494 s | 7,237 s | 17.5 GiB | 48 |
| Bounded merge memory (5b08e67) | 40M | 700 s | 7,586 s | 10.2 GiB | 83 |
| Pinned to 2 cores (372bcbc) | 40M | 3,963 s | 6,904 s | 3.9 GiB | 50 to 130 |

The changes of the second row were measured only together. The profiles show where the CPU time went:

- Interning addresses in one large Go map took 93 to 107 s, nearly all cache misses. Scattering postings into 256 buckets and
  interning within a bucket takes 36 s, plus about 31 s for the scatter.
- Counting lists in arrays indexed by key id (3M keys for each worker) made merges take 216 s. Sorting each record's lists
  takes them to 154 s.
- Interning keys still takes 123 s.

The first full build missed the memory target. Wrong guess: that memory would not grow with the chain once a batch was bounded.
Three things in the merges did: the lookahead, input pages that workers read while the writer waited for one very busy address,
and the buffers that each worker kept after such an address. The last row bounds all three. Its longer wall time coincides
with a higher load; whether the smaller lookahead also contributes was not measured. Both builds gave a segment of the
same size and the same last 16 MB, which hold 94% of its page checksums.

## What is left

A later profile of `bcr source build --preset medium` (145 s of CPU) has no large item: scattering postings 32% (key lookups
included), merges 19%, encoding runs 17%, generating and checking blocks for the index 14%, and the same for the headers 13%.

- Generating each block once would save that last 13% on the simulated chain. Not built: the index would hold blocks whose
  headers are not durable yet, and resuming a build relies on the opposite.
- One map lookup for each event, with a linked list of slot masks, in place of one for each posting: 34.6 s against 35.1 s
  of CPU for 300,000 blocks, run at the same time. Discarded.

## go-ethereum's filtermaps

On short chains filtermaps is smaller: 14.0 bytes an event against 24.5 at 5,000 blocks, and 13.5 against 13.6 at 100,000. At 1M
blocks it is 13.5 against 8.4, and at 6M 14.54 against 6.61, which meets the aim of twice as good. Reaching that at 1M blocks
would take a new format beside the released one, for chains whose index is under 1 GB anyway.

The first comparison of build times (1M blocks: 1,264 s of CPU against 150) flattered this index. From block 0, filtermaps indexes
in its head mode, which copies a 1.5 MB table for each block: 58% of the indexer's time in a profile, and more in garbage
collection. A mainnet node indexes most history backwards from a checkpoint, without that copy, so the benchmark now turns it off.

`GOMAXPROCS=3 go -C bench/filtermaps run . -blocks 6000000 -queries 30 -directory /dev/shm/index`, once, at load averages of 30 to 400,
with the query path of before [Index queries](index-queries.md):

| 449.5M events | bcr | filtermaps |
|---|---|---|
| Bytes an event | 6.61 | 14.54, [later corrected to 13.45](index-groups.md#a-wrong-size-for-filtermaps) |
| Build: wall; CPU | 364 s; 892 s | 2,132 s; 3,448 s |
| A wallet's Aave v3 liquidations, counted on first access | 30 to 36 µs | 188 to 202 ms |
| A wallet's transfers of one token (a mean of 2,245 to 5,369 events), fetched | 58 to 195 ms | 3.8 to 5.6 s |
