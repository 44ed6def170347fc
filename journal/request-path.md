# Raising capacity toward 15,000 claims a second

The targets are 15,000 claims a second through a leader kill, and 800 µs of CPU over five replicas. Neither is met. Five replicas
on separate machines sealed 15,000 a second in one of three runs up to 86de71b, and four seal 10,000 to 13,500. Through a leader kill,
69b7a7f sealed 12,840 a second. A claim costs 1,040 to about 2,000 µs. [capacity.md](capacity.md)
has the earlier work, and [multiplexing.md](multiplexing.md) the largest change.

"Separate machines" are five replicas of 8 virtual cores with TLS, three hosts of 100 watchers, and four generators of `standard.json`.
Their tunnels take 1.5 cores of each replica's host, and the speed of a host changes by up to 30% between runs. Every figure is one
run unless stated, so most gains are shares of a profile.

## Each change by itself

| Change | Gain | Kept |
|---|---|---|
| Concurrent calls share a request | `net/http` from 10% to 5% of the replicas, besides Connect's share | yes |
| A client resends 256 claims at a time, with the fix of a revoked upload's connection | 3.0 to 0.24 refusals for a claim | yes |
| A resent claim's backoff stays short while its client's other claims succeed; two generators each, in one run | Slowest seal from 5.0 and 6.0 s to 2.9 and 3.7 s; 4% more refusals | yes |
| Two replicas assign a busy feed's claims, not five | `Refute` and its apply from 5.3% to 2.5%, and half as many claim reads and proofs | yes |
| A refutation under load shares the next append | 183.6 to 177.4 CPU seconds, which is within the noise; log writes from 1.8% to 1.2% | yes: one condition, without which the next row has no effect |
| Batch intervals grow above 8,000 entries a second; `BenchmarkOpenLoop` at 10,000, three alternating runs | 0.76, 0.78, 0.75 to 0.63, 0.65, 0.57 cores a replica, or 70 µs a claim; writes take 3 ms longer. Nothing on separate machines. | yes |
| The leader sends no append that a rejoining follower would drop | 5.2 to 4.5 kB of appends for a claim | yes |
| Watchers prefetch the verification records of index pages | 11.4% to 6.3% of a watcher | yes |
| Growing a call's stack while it is empty | 1.3% | no |
| Transparent huge pages; profile-guided optimization | Nothing measurable | no |
| Busy feeds send every 200 ms instead of 100 | 0.7% of the replicas, 2% of the watchers | no |
| A lowest concurrency limit of 768 instead of 256 | None; the slowest seal doubled | no |
| Many seals in one Raft entry | Not built: the event loop and log writes are 4.3% together, and cursors assume one seal for each commit index | no |

Wrong guesses: that the concurrency limit capped four replicas, and that the dropped appends were the whole cost of a rejoin.
Compactions also start to double at about that time, and a rejoin still takes 15 s or more.

## Separate machines

60 s of load. The leader is killed after 30 s, and restarted 10 s later. Latencies are those of the worst generator.

| Offered | Commit | Seal p99 before the kill | Seal p99, maximum | Slowest refutation | History |
|---|---|---|---|---|---|
| 10,000 | d6caa82 | | 457 ms, 1.4 s | 415 ms | no violation |
| 11,500 | e5e6c68 | | 2.0 s, 3.7 s | 374 ms | no violation |
| 12,000 | about fe25eb1 | 204 ms | 726 ms, 3.6 s | 422 ms | no violation |
| 12,000 | e5e6c68 | 243 ms | 5.0 s, 7.0 s | | not checked |
| 12,000 | d6caa82 | 172 ms | 1.6 s, 3.1 s | | not checked |
| 15,000 | fe25eb1 | 262 ms | 7.6 s, 11 s | | not checked |
| 15,000, of which 10,870 a second were sealed | 86de71b | | 25 s, 29 s | 672 ms | no violation |

The last run was saturated before the kill, and why is not known: its watchers had just started, and two hosts soon afterwards lost 8 to 10%
to steal. On its 900,000 claims, five replicas then sealed 11,500 a second at 1,880 µs, with verdicts at 15% and compactions at 11%.

These runs of 69b7a7f followed each other on one cluster. Every offered claim was sealed, and the rate includes the time to drain the backlog.

| Offered | Claims in the state before | Sealed a second | Seal p50, p99, maximum | Slowest refutation | Replica CPU for a claim | History |
|---|---|---|---|---|---|---|
| 12,000 | 0 | 11,966 | 226 ms, 3.6 s, 4.2 s | 700 ms | 1,632 µs | no violation |
| 15,000 | 720,000 | 12,842 | 3.7 s, 12.9 s, 14.7 s | 586 ms | 1,607 µs | no violation |
| 10,000 | 1,620,000 | 9,990 | 47 ms, 481 ms, 1.8 s | 465 ms | about 2,000 µs | no violation |

In the first two runs the replicas' hosts spent about 30% of their time in the kernel, stayed at least 15% idle, and lost up to 7% to steal.
In the third, two generators started 13 and 16 s late, so the full rate lasted 44 s, which included the kill and the restart. Its rate is the
sum of the generators' rates, and its CPU is an estimate corrected for that offset.

## A state larger than memory

Five replicas of 2 cores at fe25eb1, with 2.8 GiB of memory left to each host, 3 watchers, and 2,000 claims and verdicts a second. The mix
has a quarter of the standard share of claims over 100 members. Each row covers three minutes, and the history was not checked.

| Minute | State, bodies in GiB | Sealed a second | Seal p50, p99, maximum in ms | Verdict p99 in ms |
|---|---|---|---|---|
| 3 | 0.2, 0.2 | 1,999 | 34, 130, 476 | 105 |
| 15 | 1.3, 1.5 | 1,999 | 34, 176, 1,366 | 156 |
| 27 | 2.3, 2.7 | 1,999 | 73, 476, 1,604 | 470 |
| 30 | 2.6, 3.0 | 2,001 | 72, 507, 3,125 | 595 |
| 39 | 3.4, 3.9 | 1,999 | 87, 936, 3,496 | 1,678 |
| 42 | 3.6, 4.2 | 2,000 | 118, 938, 3,228 | 1,578 |
| 45 | 3.9, 4.5 | 2,000 | 115, 930, 3,180 | 2,004 |
| 51 | 4.4, 5.1 | 1,998 | 76, 548, 1,343 | 583 |
| 60 | 5.2, 6.1 | 1,996 | 103, 677, 2,545 | 1,028 |

The rate held for the hour, or 7.2 million claims, and the state alone grew to 1.9 times the memory. Latency did not hold: seal p99 rose
fivefold and verdict p99 tenfold. 22,858 attempts failed, none in the first 12 minutes. One replica's CPU rose from 0.9 to 1.15 cores, its disk
reads from 2 to 9 MB/s, and its resident memory from 0.6 to 1.6 GiB, which was still growing at the end.

## What is left

The profile of five replicas at 15,000 a second, 1,275 µs a claim, is flat:

| Part | Share |
|---|---|
| Proofs, with decompression | 14% |
| Apply | 12% |
| Verdicts | 8% |
| Flushes and compactions | 6% |
| Signatures | 6% |
| Peer connections | 6% |
| `net/http`; reading uploads | 5%; 3% |
| The lookup of a claim's id | 5% |
| Body writes | 4% |
| Scheduler; sweep feed | 4%; 3% |

On one machine, 300 watchers and the generator fill their 12 cores first: a check costs about 2 µs, or 9 cores at 15,000 a second. In
`overload.json` the generator then sends only about 17,000 of its 30,000 claims a second, and the slowest refutation takes 1.5 to 2.3 s.
Assignment on all five replicas did not shorten it: 1.5 s against 1.6 s, on a busy machine.
