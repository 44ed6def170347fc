# What a watcher works on first

## Problem

Four kinds of goroutines shared the backlog through a mutex, with one capacity for all claims. Pending late evidence on 262,144 settled
claims therefore stopped the feed: v0.2.0 leaves its watermark at exactly that count in `TestOpenClaimsGoBeforePendingLateEvidence`. A restart
read every settled claim before the first open one. And default verdicts now wait for series claims, which stood in the same queue.

## Design

One coordinator goroutine owns the backlog, and tasks return their outcome to it.

| Question | Chosen | Rejected |
|---|---|---|
| Series claims | A second sweeper, with the same code and its own stream | A priority within one stream: a full backlog or a catch-up blocks the stream itself |
| Settled claims that do not fit | Keep one range of sequences, and read it from the feed later. A restart uses the same path. | Dropping them loses evidence; a queue on disk is a second format |
| Evidence on series claims | The full sweeper submits it | The series sweeper, which I built first: it never sees a claim that was refuted before the feed read it |
| When to sign | When the watermark passes a claim | When it rises: the arrival of a claim raised it to just below that claim, and this useless report delayed the real one |

## Filters

Every watcher decoded each new filter, and kept it for ever. Now a stream tells its subscriber when to forget the definitions, the backlog
stays packed with encoded filters, and the caches of decoded filters and plans are bounded by size.

Seals slow down in two ways. Neither reads a subscription's lag, which a stranger controls.

- Each replica limits the size of new filters a second. I considered a window that the watermark opens, but designated watchers run ahead of
  the backups, and the filter cache fails abruptly once the watchers of a process are further apart than it holds.
- While the highest watermark advances but is 1.5 s old, each replica admits 200 seals a second. A watermark that stands still slows nothing.

Single runs on a quiet 32-core machine without AVX-512; 300 watchers and the generator shared 12 cores. 444c270 precedes the packed backlog.

| Workload | Commit | Sealed | Slowest refutation | Watchers' heap | A replica's heap |
|---|---|---|---|---|---|
| `filters-small.json`, 15 s | 376daf3 | Settling took 123 s, and the run timed out | unknown | unknown | unknown |
| | 444c270 | 7,943/s | 1.16 s | 10.1 GiB; the slowest backup had counted 63% | 0.7 GiB |
| `filters-large.json` | 376daf3 | All in 30 s | 0.51 s | 20.1 GiB | 0.9 GiB |
| | 444c270 | All in 69 s | 0.31 s | 1.4 GiB | 1.4 GiB |

The 10.1 GiB were backlogs of decoded claims, so they are now packed and half as long. The replica's cache of filters by id held 1,024 of any size,
and is now bounded by terms. With both, at a load average of 100, the small filters sealed 3,820/s, with the slowest
refutation in 2.0 s and 6.4 GiB of heap in the watchers, which got 5 cores.
