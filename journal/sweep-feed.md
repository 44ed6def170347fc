# The cost of a watcher

## Problem

A check cost 3.2 to 3.5 µs against a target of 2 µs, and 31 µs with a process for each watcher. About half was not counting:
every 20 ms each replica woke all its subscribers, and each watcher allocated buffers for the message and started a goroutine for
each false claim. Past saturation, detection took seconds and three processes held 6 GiB of heap.

Unless marked, figures are single runs of `workloads/peak.json` with a 4 s window and 10 to 18 s of load, on a 32-core machine
that ran nothing else. Its virtual CPUs waited up to 33 s for the host in a run. "Busy" is a machine at a load average of 45 to
60, where the variants ran side by side in the watcher processes of one run. Short runs include the first touch of index pages.

## Feed

At 8,000 claims/s. The first row also lacks changes to the index and the replicas, so only the last two differ by one change.

| Feed | µs a check | Of which not counting | Allocated | Heap | Detection p50, p99 |
|---|---|---|---|---|---|
| All subscribers every 20 ms (a56e834) | 3.54 | 1.70 | 9.3 GB | 1,198 MiB | 72, 577 ms |
| Each every 40 ms at its own phase, assignment, pooled buffers | 3.02 | 1.11 | 1.9 GB | 189 MiB | 21, 87 ms |
| **The same, every 100 ms** | 2.77 | 0.86 | 1.9 GB | 205 MiB | 23, 89 ms |

A longer interval costs almost no latency, because some subscriber is due within about 2 ms of every batch, and
[that one refutes](refutation-stagger.md). It delays a watermark by up to 125 ms.

## Scheduling

With 100 watchers in a process and saturated cores, every step of a dispute waited in the run queue behind their batches.
Three processes and the generator shared 12 cores, and 12,600 claims/s were offered.

| `GOMAXPROCS` | Concurrent backup counts | Sealed a second | Detection p99 | `GetClaim` p99 | Heap |
|---|---|---|---|---|---|
| 12 | unlimited | 11,552 | 1,040 ms | 807 ms | 1,907 MiB |
| 4 | unlimited | 10,832 | 1,926 ms | 1,338 ms | 2,264 MiB |
| 12 | 3 | 12,452 | 276 ms | 40 ms | 2,416 MiB |
| With a second goroutine for assigned claims, on a later commit | | | | | |
| 12 | 6 | 11,705 | 224 ms | 67 ms | 778 MiB |
| 12 | 3 | 11,846 | 173 ms | 65 ms | 1,983 MiB |
| **4** | **3** | 12,566 | 195 ms | 96 ms | 907 MiB |

The second goroutine cut the median wait of an assigned claim from 59 ms to 0.8 ms. On the busy machine, `GOMAXPROCS=4` used 14%
to 16% less CPU than 12 in three runs, so the harness gives each process its share.

## Where detection time goes

Median and p99 in ms, over the attempts of one process. Detection is the fastest of five attempts, so its p99 is below the sum.

| Claims/s | Feed (by design) | Count | `GetClaim` | Proof | Winning `Refute` | Detection |
|---|---|---|---|---|---|---|
| 8,000 | 0 to 12 | 0.3, 12 | 1.7, 38 | 1.8, 35 | 15, 105 | 23, 89 |
| 10,000 | 0 to 12 | 0.9, 18 | 3.0, 44 | 2.0, 35 | 26, 196 | 35, 151 |
| 12,600 | 0 to 12 | 0.7, 16 | 8.8, 96 | 6.0, 79 | 38, 208 | 53, 195 |

## One process for each watcher

`workloads/watcher-processes.json` went from 9.3 cores to 2.7, or 8.9 µs a check, with a detection p99 of 20 ms. Of that gain,
`GOMAXPROCS=1` by itself was 22% (busy, 50 processes each way). Of what remains, 50% is counting, a third of it the checksum of
each index page on its first use in each process. Go's `sysmon` thread is 14%, the feed 9% and the harness's scrapes 5%.

## Memory

Each dispute pointed into its message's decoded records, which therefore stayed live until the slowest dispute ended: they were
60% of a heap profile. A dispute now copies its record. A backlog still costs 104 bytes a claim in each watcher. The source's
5 GiB appeared only when it had just built the index, against 88 MiB otherwise; a build now returns its memory.

## Tried without enough gain

| Change | Result |
|---|---|
| `GOGC=400` | 6% to 7% less CPU in three runs, two of them busy. It would let a backlog take 2.5 times the memory. |
| Decoding records in place, without `varintReader` | 27 to 46 ns a record against 43 to 57 (busy): under 1% of a check. |
| Having the watchers of a process count the same claims consecutively, for the CPU cache | Not built. A median count took 494 ns, and 372 ns when repeated at once (busy). |
