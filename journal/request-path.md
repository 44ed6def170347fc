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

## Capacity, open-loop (adb06ab; quiet 32-core AMD EPYC, family 25; one run each; leader killed)
`scripts/build-harness; bin/bcr-harness run workloads/NAME.json --rate R --source-dir bin/chain` (aged: add `--aged-dir bin/aged`).
Both 12,000 runs had `--profile-dir`. A rate holds if seal and verdict p99 and the slowest refutation are under 2 s.
Every offered claim was sealed; no violation and no false final claim in any run.

| Workload | Offered | Sealed/s | Seal p50, p99, max ms | Verdict p99 ms | Slowest refutation ms | Replica µs a claim | Watcher, generator cores | Clock | Holds |
|---|---|---|---|---|---|---|---|---|---|
| capacity | 12,000 | 11,834 | 50, 1,345, 3,550 | 253 | 398 | 1,166 | 8.55, 2.18 | 99.0% | yes |
| capacity | 13,500 | 13,252 | 91, 2,355, 3,312 | 654 | 1,223 | 1,125 | 8.90, 2.22 | 99.1% | no |
| capacity | 15,000 | 11,237 | 4,968, 19,890, 21,790 | 2,707 | 1,181 | 1,347 | 8.25, 2.31 | 98.2% | no |
| capacity-aged | 10,000 | 9,982 | 57, 299, 985 | 2,648 | 507 | 1,499 | 7.37, 2.05 | 99.2% | no (verdict p99) |
| capacity-aged | 12,000 | 10,628 | 711, 7,342, 9,019 | 18,879 | 513 | 1,585 | 8.92, 2.06 | 98.3% | no |

The 15,000 run, which also built the chain, waited 109 CPU-seconds for the host (the others 3 to 14).
Checkpoint to EVENTS_FOUND in the aged runs: p50 359, max 2,155 ms over 41 at 10,000; p50 1,193, max 3,038 ms over 40 at 12,000. CLEAN 100% in both.

etcd on the same machine (`cd bench/etcd; go run .`, one run): submissions 4,158/s (12,000 is 2.9 times that); compressed bodies 20,088/s;
bulk submissions 42/s (small put p99 1,330 ms); bulk bodies 576/s (172 ms); linearizable gets 130,569/s.

CPU profiles at 12,000 (first 20 s, flat %):
- capacity, replica (2.8 cores): Syscall6 14.1, cgocall 6.1, memmove 5.3, gohashtree 5.0, Skiplist.findSpliceForLevel 3.9, memclr 2.0, cmpbody 1.8, sha256 1.7, treehash.Batch.Add 1.5, memeqbody 1.2, gcmAesEnc 1.0, nextFreeFast 1.0
- aged, replica (3.3 cores): Syscall6 10.5, cgocall 7.8, memmove 4.6, gohashtree 4.4, findSpliceForLevel 2.7, cmpbody 2.1, sha256 1.9, tryDeferToSpanScan 1.5, sizeclass 1.3, memclr 1.1, Int32.Add 1.0, findObject 1.0
- capacity, one of 3 watcher processes (2.9 cores): crc32 5.6, PrefetchVerification 5.3, prefetchBits 4.5, probeFilter 4.2, TrackBits 2.9, Syscall6 2.2, readUnsigned 2.2, findGroups 2.2, selectPostings 2.1 (45 cumulative), LoadBits 2.1, addRange 2.1, prefetchRanks 1.8
- aged, watcher process (2.9 cores): crc32 13.3, probeFilter 6.3, PrefetchVerification 5.2, prefetchBits 4.9, TrackBits 2.5, getRecordOffset 2.2, Uint32 2.0, findGroups 2.0, LoadBits 1.9, selectPostings 1.9 (44 cumulative), readUnsigned 1.7, Syscall6 1.6

## End to end (3c712b5, which is v0.2.0 with this generator, against 69b7a7f; quiet 32-core AMD EPYC, family 25; alternating, three runs each, in run order)
`scripts/build-harness; bin/bcr-harness run workloads/end-to-end.json --source-dir bin/chain`. Every offered claim was sealed; no violation.

| Figure | v0.2.0 | 69b7a7f |
|---|---|---|
| Claims/s | 1,257; 1,281; 1,411 | 6,150; 6,374; 6,560 (ratio of medians 4.98) |
| Seal p99, ms | 3,590; 3,581; 3,239 | 259; 231; 228 |
| Seal max, ms | 12,097; 9,548; 10,136 | 974; 969; 1,092 |
| Slowest refutation, ms | 221; 229; 91 | 276; 280; 224 |
| Refutation p99, ms | 70; 46; 38 | 147; 144; 126 |
| Verdict p99, ms | 30; 24; 25 | 86; 85; 79 |
| Replica CPU for a claim, µs | 4,111; 3,897; 3,552 | 1,683; 1,579; 1,537 |
| Source CPU for a claim, µs | 14,628; 14,315; 13,430 | 1,445; 1,406; 1,406 |
| Upload for a member, bytes | 350 | 207 |
| Checkpoint to EVENTS_FOUND, p50 / max ms (about 40 samples) | | 95 / 251; 92 / 157; 76 / 161 |
| CLEAN on never-liquidated wallets | | 100% |
