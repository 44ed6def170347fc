# The figures of v0.2.0

This was the performance page of v0.2.0, with its earlier runs, commits and misses. It is the baseline against which series, the
admission layer and the speed work were judged. [docs/performance.md](../docs/performance.md) has the current figures.

Unless a section says otherwise, the machine is a virtual one with 32 cores of an AMD EPYC (AVX-512, SHA-NI), 128 GiB and one
disk, with Go 1.26. Where other work loaded it, the section gives the load average. A **bold** figure
misses its target. Workloads are files in `workloads/` for the [harness](../docs/harness.md).

## Capacity

Commit 65dab8b on a 32-core AMD EPYC virtual machine that runs nothing else: one disk, 5 replicas pinned to 4 cores each, 300
watchers and the generator on the other 12, fsync and peer TLS on. Its host took up to 5% of the CPU time. Latency counts from the
scheduled send time. Each figure is one run of `bcr-harness run workloads/NAME.json`. etcd ran in the same benchmark, except
for the 8,500 trial and the last row; the v0.1.0 column is from earlier runs. The generator sets `omit_full_gap_terms`, and the harness sets each
watcher process's `GOMAXPROCS` to its share of the 12 cores.

| Figure | Target | Measured | v0.1.0 | etcd 3.7.4 | Workload |
|---|---|---|---|---|---|
| Capacity, claims/s | 10,000 | **Missed:** 8,500 (threshold 0), 9,400 (threshold 2) | 5,500 to about 7,000 | | `capacity` |
| Capacity over etcd's | 5 times | **Missed:** 4.0 and 4.5 times | | 2,102; bodies only 18,135 | `bench/etcd` |
| Slowest refutation at capacity, leader killed | 2 s | 395 ms, 218 ms | 128 ms at 5,500/s | | `capacity` |
| Seal to refutation without faults, p99 | 100 ms at capacity | 63 ms at 8,500/s; **221 ms** at 10,000/s | | | `peak --rate 8500 --duration 30s`; `peak` |
| One refutation under bulk load, p99 | 40 ms, 20 times below etcd | 31 ms, 40 times below | 249 ms | 1,265 ms; bodies only 83 ms | `bulk-refutation` |
| Only 10,000-member claims, members/s | 2M | 5.4M; 5.5M without watchers | 5.0M without watchers | 0.36M; bodies only 6.0M | `bulk` |
| Idle seal, empty, p99 | 10 ms | 7.0 ms | 6.7 ms | | `idle-empty` |
| Idle seal, 10,000 members, p99 | 50 ms | 32 ms | 28 ms | | `idle-large` |
| Linearizable verdicts/s over 2M wallets | twice etcd | **Missed:** 133,100, 1.4 times | | 97,600 | `verdicts` |
| All 2M verdicts by batch | 10 s | 4.8 s | | | `verdicts` |
| Overload, sealed claims/s | 90% of capacity at 3 times | 12,567 of 29,833 sent, for 20 s | | | `overload` |
| 50,000 claims a day, for each replica | 0.1 core, 512 MiB | 0.07 to 0.08 core, 59 MiB | | | `daily-load --duration 30s` |

The capacity is the highest rate that passed a 60 s trial. The next rates tried, 8,800 and 10,000, failed, so the difference
between the thresholds is within the noise. Without a fault the cluster carries 10,000 claims/s for 60 s. After the kill, four
replicas saturate, and the generator's retries take part of their CPU.
etcd's figures are closed-loop and without a leader kill;
another run gave 1,714 puts and 125,300 gets a second. [journal/capacity.md](capacity.md) has every trial, the profile and the roofline.
The CPU roofline of this layout is 17,000 claims/s, and the disk's 21,000 or more.

Results vary widely between machines and minutes. On a newer EPYC (family 26), one `bcr-harness capacity` search of 7c1beb7 passed
**8,916** claims/s with threshold 0 and 10,620 with threshold 2, with slowest refutations of 205 and 373 ms. Its generator counted `retry_timeout` from the first attempt, which is less strict. In an earlier run there, etcd stored 2,866 a second, and verdicts ran at
**173,100** a second, against etcd's 175,600.

## Separate machines

Virtual machines joined by tunnels that use their own cores, so a host sends about 300 MB/s, and processors differ by a factor
of 2 or more. Every connection uses TLS. Each row is one run of `bcr-harness run WORKLOAD --genesis FILE --key FILE`, and none
violated a promise.

`standard.json` for 60 s, on replicas of 8 cores. Each of three sites has two generators, started with `--start-time`, and a host
with 100 watchers. The leader is killed halfway and restarted after 10 s. Every claim was sealed. Latencies are those of the worst generator.

| Replicas | Network | Offered | Sealed a second | Seal p50, p99 | Slowest refutation | Longest write gap | Busiest replica host |
|---|---|---|---|---|---|---|---|
| 5 | LAN | 7,200 | 7,187 | 59, 473 ms | 532 ms | 297 ms | 5.6 cores |
| 7 | LAN | 7,200 | 7,177 | 80, 620 ms | 545 ms | 130 ms | 5.0 cores |
| 5 | 3 sites, 80 ms | 6,000 | 5,829 | 267, 1,651 ms | 812 ms | 504 ms | 4.9 cores |
| 7 | 3 sites, 80 ms | 6,000 | 5,921 | 258, 1,235 ms | 1,050 ms | 571 ms | 4.6 cores |

On the LAN the limit is the CPU of the replicas' hosts, almost half of it in the kernel, and their tunnels. Five replicas failed at
9,000 claims a second after the kill, and seven at 10,200, even with slower retries. Refused uploads then saturate the tunnels, round trips between replicas
reach 100 ms, and **the clock runs at 56 to 87%** ([journal](connections.md)). Across sites the same costs apply, and a
claim also holds its admission for two or three round trips: at 6,000, five replicas already refused 0.11 attempts for each claim, and seven 0.03.

| Workload | Hosts | Result |
|---|---|---|
| `running-cluster`: 30 minutes of power losses (one replica and all), partitions, pauses, empty and slow disks, delay and packet loss; sweep threshold 0 | 5 replicas of 4 cores, shared with two other registries | 137 faults, 144,349 sealed claims, 14,652 refuted, no false final, 12.3M checks |
| `full-day-large` at ba9d23f: 50,000 claims of 10,000 members (46,789 scopes) on the `full` chain | 7 replicas, 3 index shards and a generator of 8 cores; 300 watchers on 3 hosts of 4 cores count remotely | All sealed, at 100 a second, without a refusal; seal p50 91 ms, p99 737 ms. 962 refuted, the slowest in 131 ms. All 50,000 verdicts right, and each watcher counted every claim. A replica used 0.9 to 1.1 cores, 2.1 GiB and 14 GB of disk, besides its headers. |
| The same at be1c036, where uploads fell behind | Other machines of the same sizes | All sealed, at **84** a second, after 94 refused attempts; seal p99 **96 s**, nearly all of it the generator's backlog. 978 refuted, the slowest in 128 ms. All verdicts right, and each watcher counted every claim. |
| `running-cluster` for 5 minutes with 8 claims of 10,000 members a second and `max_in_flight` 60, through 27 faults | 5 replicas of 4 cores, shared with two other registries; the generator's link is limited to 200 Mbit/s | 1,619 of 2,400 sealed, 179 refuted, no false final. The slowest `NO_QUORUM` took **14.5 s**; an admitted upload is answered only after it has arrived. |

A shard took 8 to 13 minutes to build, and 5.0 to 6.9 GiB. The seven replicas filled their header tables from them in 24 to 32 s.
Afterwards `bcr audit` checked the 500M members and the seven state hashes in 133 to 163 s, from the generator's host. 100 such claims a second need a link of 390 MB/s.

## Faults

On one machine, at load averages of 30 to 130, unless a row says otherwise.

| Figure | Target | Measured | Command or workload |
|---|---|---|---|
| Fault seeds, half on 5 and half on 7 replicas | 100 without a violation | 100 of 100 (918 faults, 278,993 sealed claims) | `scripts/run-fault-seeds DIR 601 700 8` |
| Seeds with enough log for snapshots | | 3 of 3 (91 faults) | `faults-snapshots` |
| A replica that misses 20 s and 45 s of heavy log | | No violation; it serves again after 2 to 7 s | `lagging-replica` |
| Simulation | 100,000 seeds | No violation in 685,780 elections, 382,598 old or empty disks, 76,877 snapshots and 119,619 membership changes, nor without log retention | `GOGC=400 go test ./internal/testkit/simulation -run TestRandomFaults -seeds 100000 -timeout 0 -v` (13 CPU-hours) |
| Writes resume after the leader's process is killed | 0.6 s median | 73 ms (48 to 87, 9 kills) | `leader-crashes` |
| The same after the leader goes silent | 0.6 s median | 438 ms (430 to 453) | the same with `pause` |
| Write gap when a follower restarts | 250 ms | median 18 ms, worst 152 ms (9 restarts) | the same with `kill` on a follower |
| Longest wait of a write on a running replica without a quorum | 1 s | 807 ms in the 100 seeds; 858 ms in 18 partitions of separate machines (p99 30 ms) | `no_quorum_wait_ms` |
| Clock rate with replicas 80 ms apart | 95% | 99.3% | `wide-area` |

A paused or powered-off replica answers nothing, so the client's timeout applies. The 30-minute run above includes those, and
its slowest `NO_QUORUM` took 3.0 s.

## Overload and hostile clients

The machine and commit of [Capacity](#capacity), with 20 s of load. One run each.

| Figure | Target | Measured | Workload of `bcr-harness run` |
|---|---|---|---|
| Clock rate with 50,000 invalid refutations/s, 100 stalled uploads and 20 stalled subscribers | 95% | 100% | `hostile-clients.json --cores-per-replica 4` |
| Slowest detection in that run | 2 s | 95 ms | the same |
| Sealed claims/s of 29,833 sent, with 300 watchers; the rest got `OVERLOADED` | 90% of capacity | 12,567 | `overload.json` |
| Clock rate in that run | 95% | 98.4% | the same |
| Slowest detection in that run | 2 s | 441 ms | the same |
| Time to a refusal: p50, p99, maximum | | 12, 92, 313 ms | the same |
| Largest heap of a replica | bounded | 673 MiB | the same |

## Memory under a flood

One replica with `GOMAXPROCS=4`, `GOMEMLIMIT=1GiB` and a hard limit of 2 GiB (`RLIMIT_DATA`), flooded for 5 s with one kind of
request. One run of `go test ./internal/node -run '^$' -bench Flood -benchtime 1x`:

| Flood | Clients | Peak resident MiB |
|---|---|---|
| 10,000-member claims | 200 | 435 |
| The largest claim request in JSON | 50 | 795 |
| Filters of 130,000 empty clauses | 500 | 383 |
| Lists of 10,000 members | 200 | 391 |
| Bodies of 10,000 members | 200 | 231 |
| Pages of claims with 1,024-term filters | 200 | 596 |
| Batches of 10,000 verdicts | 200 | 708 |
| Decision streams that are never read | 2,000 | 1,036 |

[Source](../docs/limits.md#memory) has the figures of a source under the same cap.

## Watchers on the full chain

No run had a violation. All but the first workload ran with `"chain": "full"`, on an otherwise idle machine. One run each at ba9d23f.

| Workload | Result |
|---|---|
| `full-day`: 7 replicas, 300 watchers | 50,000 claims (49,710 scopes) in 100 s; 992 refuted, the slowest in 75 ms. Every verdict was right, and each watcher counted every claim. |
| `watcher-processes`: 300 processes | Each counted all 60,000 claims; 1,210 refuted, the slowest in 72 ms; 4.9 cores for the 300 at 1,000 claims/s |
| `watchers-faulty`: 298 faulty, threshold 0 | All 1,159 false claims refuted, the slowest in 478 ms |
| `watchers-stalled`: all stalled for 40 s | Nothing became final meanwhile; all 405 false claims were then refuted |
| `peak --duration 30s`, three runs | All watcher CPU for a check, disputes included (target 2 µs): **2.02, 2.06 and 2.18** µs at 10,000 claims/s. Lower rates make smaller batches: **12 µs** in `full-day`, and **16 µs** in `watcher-processes`. |

A check costs 33 feed bytes at 500 claims a second, and 38 at 100 (target 100). That is everything that 300 watchers received from the
replicas during 22 s of `standard.json`, by `ss -ti` and without TLS, over their count of checked claims.

## Index

The `full` chain: 40M blocks and 3.0B events.

### Build

`/usr/bin/time bcr source build --preset full --data-dir full`. Peak disk is from another run, which sampled it.

| Figure | Target | Measured |
|---|---|---|
| Headers, attestation and index | 15 min | 9 min 35 s (7,451 s of CPU) |
| Peak resident memory, mapped files included | 16 GiB | 11.2 GiB |
| Peak disk | 45 GB | 41.0 GB |
| Index size | 7 bytes an event | 5.86 (17.6 GB; the headers add 3.2 GB) |
| On 2 cores | completes | 53 min and 4.6 GiB, under `taskset` |
| Migration from format 2 | | 225 s and 7.5 GiB |

### Checks

`BCR_BENCH_SOURCE=$PWD/full go test ./internal/index -run '^$' -bench .` counts batches of 16 scopes on one core, in
three segments. It excludes the decoding of the feed. Warm figures are CPU time, over three runs. Cold figures are the wall time of
the first 1,024 checks after the files leave the page cache, in one run. Wallets are drawn by activity unless a row says otherwise.

| Check | Target, µs | Warm, µs | Cold, ms |
|---|---|---|---|
| Standard mix, mean | 2 | 0.65 to 0.82 | 1.5 |
| The same, over a new process's first 524,288 checks | | 1.8 to 2.0 | |
| 10,000 members | 10 | 0.66 to 0.73 | 0.8 |
| 256 terms: all lending events, and rare tokens | 10 | 7.4 to 8.0; 0.9 for uniform wallets | 1.4 |
| 256 distinct signatures | 10 | 6.7 to 7.3 | 2.6 |
| The 256 busiest tokens: full history; any range; no subject | 10 | 2.9 to 3.8; 2.7 to 3.3; 3.8 to 4.6 | 1.3; 1.3; 0.3 |
| 256 of the busiest 4,000 tokens: the same three | 10 | 8.3 to 9.5; 9.4 to **10.7**; 9.1 to 9.8 | 1.3; 1.6; 0.5 |
| 256 of the busiest 20,000 tokens: any range; no subject | 10 | **21 to 32; 25 to 30** | 1.9; 0.4 |
| Every 256th token: the same two | 10 | **15 to 18; 17 to 21** | 2.2; 0.3 |

A 256-term filter misses its target when its contracts are scattered over the long tail, so that most need a group of their own. The
worst case found is 70 µs, on the 16 busiest wallets ([layouts and profiles](index-groups.md)). Without AVX-512, wide filters take up to five times as
long. The first use of a 256-term filter costs 0.7 to 1.1 ms.

A separate reader counts a new block after a median 5.4 ms and at most 29 ms (target 100 ms; 262 blocks in a new directory).

### Against go-ethereum's log index

`GOMAXPROCS=4 go -C bench/filtermaps run . -blocks 12000000 -queries 30` indexes the same 899M events with both, and checks that their
answers agree. One run, on tmpfs, pinned to 4 cores of a busy machine that other work sometimes shared. Query times are the means of three alternating rounds with new wallets.

| Figure | bcr | `core/filtermaps` |
|---|---|---|
| Bytes an event | 6.34, 2.12 times smaller | 13.45 |
| Build: wall; CPU | 484 s; 1,589 s | 3,611 s; 8,035 s |
| A wallet's Aave v3 liquidations, counted on first access | 29 to 49 µs | 257 to 279 ms |
| A wallet's transfers of one token (4,454 to 10,758 events), fetched | 162 to 414 ms | 5.1 to 9.0 s |

Addresses are a fixed cost of this index, so it is **only 1.99 times smaller** on 6M blocks, and **1.5 times** on 1M. filtermaps runs without
its per-block snapshots, as it does for most of mainnet, and does not index data words.

## Source

The load average was about 100 for the last two rows.

| Figure | Target | Measured | Command |
|---|---|---|---|
| Find and prove a 10,000-member claim on 8 cores (`full` chain, spread over 38M blocks) | 0.5 s | 106 to 137 ms | `BCR_BENCH_SOURCE=$PWD/full go test ./internal/source/simulated -run '^$' -bench . -cpu 8 -count 3` |
| Find and prove an omission | | 111 to 125 µs | the same |
| Generate a simulated event | | 61 to 94 ns, no allocation | the same |
| Build the `small` and `medium` chains | | 1.1 s and 16 s | `bcr source build --preset NAME` |
| Header log on disk | | 81 bytes a block | `du DIR/headers` |
| Proof of an omission from mainnet's 10,001-log receipt, in a two-block source | under 4 KiB | 1,644 bytes of protobuf | `go test -v ./internal/source/endtoend -run LargestReceipt` |
| `FindOmissions` while 32 clients saturate 8 cores with 10,000-member claims (`medium`) | | p99 15 to 22 ms; 9 to 14 claims/s | setup in journal/prover-scheduling.md |
| `GetHeaders` to 8 clients on 8 cores | | 9M headers/s | the same setup |

## A registry with 20M claims

Five replica processes hold 18M final and 2.1M open empty claims on 2M wallets. The benchmark builds that state with the state
machine alone, installs it as a restore does, and measures the running cluster. The replicas share the initial table files, and
so the page cache. One run on the `full` chain, at a load average of 45:

```sh
BCR_BENCH_SOURCE=$PWD/full go test ./internal/registry -run '^$' -bench FullRegistry -benchtime 1x -timeout 1h   # 10 minutes
```

| Figure | Target | Measured |
|---|---|---|
| Go heap per replica | 4 GiB | 161 MiB |
| Resident memory per replica, with Pebble's cache and the header table | | 1.3 GiB |
| Restart of an idle replica after SIGKILL, until it serves (slowest of 5) | 5 s | 1.2 s |
| Slowest refutation while 100,000 claims expire, which takes 8.4 s | 50 ms of delay | 20 ms; 7 ms just before |
| Verdict that names 10,000 renewals, through the API (slowest of 20) | 50 ms | 22 ms |
| A new `bcr watcher` passes 2M open claims | 60 s | 4.7 s |
| Disk per empty claim | | 246 bytes |

| Figure | Target | Measured | Command |
|---|---|---|---|
| Disk per member of a 10,000-member claim: body and state | | 28 bytes | a replica after `full-day-large` |
| Apply per claim of the standard mix, on a busy machine | | 46 µs | `go test ./internal/registry -run '^$' -bench SealAndFinalize/standard` |
| Verdict on one of 2M wallets, one thread, without the API | | 21 to 25 µs; 11 to 12 µs in a batch of 10,000 | `go test ./internal/registry/verdict -run '^$' -bench . -cpu 4 -count 3` |
| Verdict on a wallet with 10,000 claims over 10,000 different filters | 50 ms | 4 to 6 ms; 18 to 27 ms for the first | the same |
| `bcr backup`, `bcr restore` (5 replicas) and `bcr audit` of 100M members, on 8 cores of a busy machine and tmpfs | | 10 to 11 s, 9 to 11 s and 10 to 12 s | setup in [the journal](audit-and-backup.md) |

## Headers and bodies

Measured on the shared 32-core machine at a load average of 130 to 175.

| Figure | Target | Measured | Command |
|---|---|---|---|
| A replica fills an empty table of 40M headers from the source, on loopback | 2 min | 9.2 to 10.8 s (3 runs), 26 s of CPU | `bcr node` against the `full` chain, until `bcr_headers_verified` is 40M |
| Background check of that table after a restart, warm cache | | 1.2 to 1.5 s | the same |
| Size of the table | | 44 bytes a block, 1.76 GB | |
| Durable writes of 27 kB bodies, 64 writers | 3,000/s, 80 MB/s | 4,322 to 9,299/s, 117 to 251 MB/s (3 runs) | see [the journal](body-storage.md) |
| Bytes written for each byte of such a body | 1 | 1.01 | the same |
| Opening a store of 20M bodies, warm cache | within the 5 s restart | 0.40 s (1 run) | `go test ./internal/node/bodies/bodystore -run '^$' -bench 'Put/bytes=16$' -benchtime 20000000x -cpu 4` |
| Peer calls of 256 bytes over TLS, both ends in 4 threads | | 60,000 to 79,000/s | `go test ./internal/rpc/transport -run '^$' -bench Call -cpu 4 -count 3` |

## Verification

`go test ./claim ./ledger -run '^$' -bench . -cpu 1`, on one core of an AMD EPYC with AVX-512, on a busy machine. Ranges are
over three to six runs. [journal/hashing.md](hashing.md) has the options.

| Operation | Target | Measured |
|---|---|---|
| Verify a member of a 10,000-member claim, one member a block | 0.7 µs | 0.52 to 0.67 µs (1.9 to 2.6 µs with scalar hashing) |
| The same in a claim of 100; of 10; of 1 | | 0.44 to 0.53; 0.66 to 0.94; 1.9 to 2.5 µs |
| Request bytes per member, proof included | | 393 |
| Events root, per event | | 0.11 to 0.19 µs |
| Decode a 53-term filter: encoded and cached; as clauses | under 1 µs when cached | 0.17 to 0.28 µs; 63 to 109 µs |
| Claim id; signature check | | 3.1 to 3.9 µs; 53 to 67 µs |

## Features

`go test ./cmd/bcr -run '^$' -bench Features -benchtime 11x`: one request at a time, against five replicas and the `small` chain
with another seed. Each cell is the median in ms of the middle one of three runs, with the worst run's in parentheses.
The command line includes starting the process.

| Feature | Input | gRPC | JSON | Command line |
|---|---|---|---|---|
| Find, prove, sign and seal | empty claim | 5.7 (6.2) | 6.1 (6.2) | 32 (35) |
| Find, prove, sign and seal | 1,024 terms | 6.3 (6.5) | 5.9 (6.6) | 43 (44) |
| Find, prove, sign and seal | 10,000 members | 55 (60) | 109 (115) | 104 (114) |
| Verdict | empty claim | 1.6 (2.0) | 1.3 (1.9) | 21 (22) |
| Verdict | 1,024 terms | 1.6 (1.8) | 1.8 (2.0) | 29 (30) |
| Verdict | 10,000 members | 1.6 (1.7) | 1.5 (2.0) | 21 (21) |
| Show a claim | empty claim | 1.5 (1.6) | 1.7 (1.8) | 23 (23) |
| Show a claim | 1,024 terms | 1.9 (2.0) | 2.4 (2.6) | 23 (24) |
| Show a claim | 10,000 members | 1.7 (1.8) | 1.5 (1.8) | 21 (23) |
| List members | 10,000 members | 31 (31) | 128 (133) | 109 (111) |
| Find an omission and refute | empty claim | 6.4 (6.7) | 6.2 (6.6) | 25 (26) |
| Find an omission and refute | 10,000 members | 7.2 (7.6) | 8.6 (9.2) | 27 (30) |
| Export evidence | empty claim | 4.1 (4.4) | 4.1 (5.3) | 25 (26) |
| Export evidence | 10,000 members | 12 (12) | 13 (13) | 31 (31) |
| Batch of verdicts | 10,000 wallets | 54 (58) | 152 (166) | 59 (63) |
| List claims | 1,000 claims | 32 (35) | 130 (132) | 92 (109) |
| Transfer |  | 4.5 (4.9) | 4.4 (5.2) | 24 (24) |
| Balance |  | 1.5 (1.7) | 1.3 (1.4) | 19 (21) |

The largest gap is JSON on responses of thousands of messages, at three to four times gRPC. About half of it is the caller's decoder.

`bcr verdict --wallets` takes 4.7 to 6.4 s for a CSV of 2M wallets, of which 1,000 have a claim, reading and writing included.
