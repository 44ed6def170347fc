# Refutation latency under bulk load

## Problem

While 10,000-member claims saturate the cluster, a refutation must have a p99 of 40 ms. It had 149 ms.

## Where the time went

Temporary timers in `workloads/bulk-refutation.json`, 15 s on a busy machine, with the five replicas on one disk:

| Span | p50, ms | p99, ms |
|---|---|---|
| Refutation, at the client | 47 | 108 |
| Its simulation | 0.5 | 5.5 |
| From its proposal until it is applied | 42 | 100 |
| One write and fsync of the Raft log | 9.4 | 40 |
| One group of bodies, up to 4 MiB | 35 | 74 |
| One call of `Apply` | 1.3 | 17 |

The disk was saturated, and it serves requests in order. In a scratch program, five writers of bodies raised the median
fsync of 40 kB from 2.9 ms to 4.0 ms with groups of 256 KiB, 7.2 ms with 2 MiB and 9.5 ms with 4 MiB. A refutation waited
for several log fsyncs in series. Apply and admission, the other suspects, were minor.

## Options

One run each at a load average near 50, of 15 s for the first row and 9 s for the others, which also evict written pages.

| Body writes | Log fsync p50, p99 | Refutation p50, p99 | Members/s |
|---|---|---|---|
| Groups of 4 MiB | 9.4, 40 ms | 47, 108 ms | 4.4M |
| Groups of 4 MiB, written back in slices of 256 KiB with `sync_file_range` | 2.9, 20 ms | 18, 67 ms | 4.2M |
| **Groups of 256 KiB** | 3.0, 15 ms | 18, 61 ms | 4.0M |

Small groups are one constant, and need no Linux call; the slices were five lines and were not committed. The cost is
more fsyncs: on a disk that takes 5 ms for one, a replica stores 50 to 100 MB/s, which is 2M to 4M members/s.
`O_DIRECT` gave the same median fsync in the scratch program, and needs aligned records.

Three other changes reduce the load:

| Change | Before | After |
|---|---|---|
| Evict written bodies from the page cache: CPU in `write`, five replicas | 1.34 cores | 0.41 cores |
| Wait for the local write queue before fetching a missing body: fetches in 20 s | 824 (busy machine) | 215 and 264 (idle one) |
| Limit the scrub by bytes as well as by reads (computed) | up to 25 MB/s a replica | 6.5 MB/s |

## Result

Commit 2d61dfd, with the timers, on an idle machine. It also applies committed entries before the local fsync and reuses
log segments, whose gains were not measured separately here. The third run is longer so that it includes compactions.

| Duration | Refutation p50 | p99 | Maximum | Members/s |
|---|---|---|---|---|
| 20 s | 8.7 ms | 29.9 ms | 62 ms | 5.37M |
| 20 s | 8.7 ms | 28.2 ms | 49 ms | 5.48M |
| 45 s | 8.4 ms | 31.1 ms | 62 ms | 5.05M |

That commit compacted the state less often than e8a4270, which had a p99 of 33.3 ms at 6.31M members/s in one run of 20 s
at a load average of 31.

At a load average of 50 to 60, slightly earlier commits had a p99 of 69 and 55 ms. A replica's threads then waited for a
core almost as long as they ran.
