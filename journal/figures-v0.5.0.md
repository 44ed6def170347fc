# The figures of v0.5.0

This was the performance page of v0.5.0. It is the baseline for packs, state format 5 and the sharded source, and the only evidence for what was not measured again:
the time without `CLEAN`, hostile clients, a state larger than memory, following a book and the EVM backfill. [docs/performance.md](../docs/performance.md) has the current figures.

Unless a section says otherwise, the machine is a virtual one with 32 cores of an AMD EPYC, 128 GiB and one disk. A cluster has 5 replicas with fsync and peer TLS, and
the claim and verdict workloads have 300 watchers. Run a workload with `bcr-harness run workloads/NAME.json`, and a benchmark with
`go test PACKAGE -run '^$' -bench NAME`. Each figure is one run unless it is a range. A **bold** figure misses its target. Only
[Capacity on one machine](#capacity-on-one-machine) was measured after the bug fixes that followed v0.4.0, and the other sections may no longer hold. A figure with † was
measured on code before v0.4.0, and some of those on a busy machine.

## Capacity on separate machines†

Five replicas of 8 cores start with 6M claims. Other machines run the source, two keepers, the watchers, the gateways and three generators of
`capacity-running`, which asks for one verdict with each claim. A run lasts 60 s. The leader is killed at 30 s and restarted at 40 s, and the history is checked.
The machines are virtual and share their hosts, so equal work can take twice as long on one as on another. In a *contended* run, the hosts withheld
processor time from the replicas: about 7 of their 40 cores in the run without gateways.

| Gateways | Offered a second | Settled a second | Seal p99 | Slowest seal | Verdict p99 | Slowest refutation | Finalization delay p99 |
|---|---|---|---|---|---|---|---|
| Target | | 15,000; with gateways 30,000 | 0.5 s | 2 s | 0.1 s | 1 s | 2 s |
| 0 | 11,000 | 11,015 | 0.49 s | 1.8 s | **0.27 s** | 0.57 s | 1.5 s |
| 0 | 15,000 | **13,527** | **20 s** | **24 s** | **0.98 s** | 0.82 s | 1.4 s |
| 0, contended | 15,000 | **7,322** | **47 s** | | **2.3 s** | 0.79 s | **8.5 s** |
| 2, contended | 30,000 | **13,366** | | | | | |
| 4 | 16,000 | 15,691 | **0.60 s** | 1.5 s | **0.27 s** | 0.53 s | 1.7 s |
| 4 | 30,000 | **19,218** | **34 s** | **37 s** | **1.5 s** | 0.64 s | 1.5 s |
| 4, contended | 30,000 | **12,258** | | | | | |
| 8 | 30,000 | **17,510** | **42 s** | **53 s** | **4.7 s** | 0.92 s | 1.5 s |

Above capacity, a seal's latency includes its retries. The limit is the [thread that applies the log](apply-thread.md), which takes
**22 to 40 µs** for a claim on these machines, against a target of 20. More than four gateways therefore add nothing. Without gateways, the replicas together use
**1,500 µs** of CPU time for a claim, against a target of 900.

## Capacity on one machine

Both workloads kill the leader halfway. `capacity` builds its proofs beforehand and pins each replica to 4 cores. `end-to-end` has a source find and prove every claim.
The ranges are those of three runs that alternated with v0.4.0. One `end-to-end` run was cut short and one `capacity` run of v0.4.0 timed out, so those ranges are of two.
No run that gave figures had a violation. The [journal](cost-of-the-fixes.md) has the commit, the commands and each run.

| Workload | Figure | Target | Measured | v0.4.0 |
|---|---|---|---|---|
| `capacity --rate 24000` | Claims a second | 15,000 | **14,970** to 16,310 | 14,510 to 16,580 |
| | Replicas' CPU time for a claim | 900 µs | 861 to 899 | 854 to 902 |
| | Slowest refutation | 1 s | 0.68 to **1.04** | 0.63 to 0.78 |
| | Finalization delay p99 | 2 s | 1.4 to 1.9 | 1.3 to 1.4 |
| | Verdict p99 | 0.1 s | **0.68 to 2.0** | 0.95 to 3.7 |
| `capacity --rate 12000`† | Claims a second | | 10,960 to 11,970 | |
| | Seal p99 | 0.5 s | 0.26 to **2.3** | |
| | Slowest seal | 2 s | 1.2 to **11.7** | |
| | Verdict p99 | 0.1 s | **0.18 to 0.29** | |
| | Slowest refutation | 1 s | 0.39 to 0.47 | |
| `end-to-end` | Claims a second | 1.5 times v0.3.0's 5,510 to 6,710† | **2,240 to 2,380** | 6,980 to 7,410 |
| | Replicas' CPU time for a claim, in µs | | 7,760 to 7,950 | 1,180 to 1,270 |
| | Seal p99 | 0.5 s | **1.3** | 0.20 to 0.22 |
| | Slowest seal | 2 s | **7.2 to 7.5** | 0.88 to 1.2 |
| | Verdict p99 | 0.1 s | **0.16** | 0.06 to 0.07 |
| | Slowest refutation | 1 s | 0.33 to 0.40 | 0.23 to 0.30 |

`end-to-end` runs at a third of v0.4.0's rate, and its replicas use 19 of the 32 cores instead of 9. The [cause](bug-client-repeats-history-reads.md) is the client's read of the wallet's history before it signs a claim.
A rate of 24,000 saturates the cluster: the generator sends 16,000 to 17,000 a second, the seal p99 is 25 to 29 s in both versions, and up to 0.5% of the claims are never sealed.

[etcd](../bench/etcd/README.md), which only stores the same requests, reaches 4,158 a second† on the cores of `capacity`. bcr's median there is **3.8 times** that, against
a target of 6. The roofline of the replicas is 275 µs a claim† for the signature, proofs, compression and upload. In `capacity` they use 3.3 times that, and their
[profile](request-path.md)† is flat. The watchers need 8.7 cores at 12,000 claims a second†.

## A state larger than memory

`hour` seals 2,000 claims a second on replicas of 2 cores, with 3 watchers. Each replica has 2.5 GiB, page cache included, and its state grows to 5.5 GiB.
Other work used four further cores and the same disk at times.

| Figure | Minutes 0 to 3 | 27 to 30 | 57 to 60 | Worst 3 minutes |
|---|---|---|---|---|
| Verdict p99, which should at most double | 9 ms | **19 ms** | **21 ms** | **31 ms** |
| Seal p99 | 14 ms | 22 ms | 23 ms | 33 ms |
| Anonymous memory of the largest replica | | 1.40 GiB | 1.47 GiB | |

## Proving

| Figure | Target | Measured | Workload or benchmark |
|---|---|---|---|
| A claim for each of 2M wallets | 90 s | 87 to **92 s** | `./cmd/bcr`, `ClaimBook` |
| Proving 10,000 members on one core, warm; a process's first claim on the `full` chain | 100 ms | 46 ms†; **0.55 s**† | `./internal/source/simulated`, `Prover` |
| Proving a member of a real block, warm; with an empty page cache | 20 µs | 14 µs†; **340 µs**† | `./internal/source/evm`, `Prover` |
| Upload for a member; with one member in each block | 220 bytes | 207†; **232**† | `end-to-end`; `./claim`, `VerifyMembers` |

## Verdicts

| Figure | Target | Measured | Workload or benchmark |
|---|---|---|---|
| From a checkpoint to `EVENTS_FOUND` on every replica, p99 | 250 ms | 109 ms† | `current-verdicts` |
| Its maximum with the leader and keepers killed | 2 s | 0.86 s† | `current-verdicts-kills --rate 10000` |
| Claims that keep 2M wallets current | 1 a checkpoint | 1.00† | the same |
| Covering 2M wallets from height 0 | 10 s | 2.5 to 2.7 s† | `./internal/keeper`, `SeriesFromHeightZero` |
| 2M verdicts after 31M series claims: median; slowest | 5 s | 3.1 to 3.6 s; **5.9 s**† | `./internal/registry`, `CurrentVerdicts` |
| A verdict on a wallet with one claim | | 8 to 10 µs† | `./internal/registry/verdict`, `Renewals` |
| After 365 renewals | twice that | **32 to 49 µs**† | the same |
| Beside a third party's 250,000 claims | 5 ms | 0.02 to 3.7 ms† | the same, `ThirdPartyClaims` |
| If those overlap and alternate between partial filters | 5 ms | **200 to 610 ms**† | the same |
| First verdicts after a restart with 6M claims, p99, without the network | 100 ms | 0.17 to 0.22 ms† | `./internal/registry`, `UpgradeAndRestart -retained 6000000` |
| Apply time to build the wallets' records after the upgrade | | 7.3 µs a claim† | the same |
| Slowest alert while a third party seals 1,500 claims a second on the book | 1 s | 0.21 s† | `./cmd/bcr`, `ClaimedBook` |
| Following 2M wallets: a liquidation; a change of all of them | 1 s | 0.10 s; 0.49 s† | `./cmd/bcr`, `FollowBook` |
| A certificate with two replicas down, p99, on separate machines | 25 ms | 18 to 20 ms† | `./client`, `CertifyVerdict` |
| A certificate for 2M wallets there | 20 s | 15 to 19 s† | `bcr verdict --certificate` |
| Gas to verify a wallet; one in a book of 2M | 80,000 | 52,839; 72,050† | `npm test -w contracts` |

## Time without CLEAN

Five separate hosts of 2 cores run the [generated files](../docs/deployment.md), and are 60 to 80% busy. `test/blackbox/availability` runs a lender for each
host, and the figures are the longest times of any lender. Every pair of hosts fails once, with the leader in it. The partitions had half the load.

| Event | Without `CLEAN` | Without a certificate | From a liquidation to its alert |
|---|---|---|---|
| Target for two hosts | 1 s | 2 s | 3 s |
| No fault | 0.15 s | 0.20 s | 0.36 s |
| Two hosts pause | **1.10 s** | 1.04 s | 1.57 s |
| Two hosts lose power | **1.005 s** | 1.26 s | 1.70 s |
| Two hosts are cut off | 0.87 s | 0.96 s | 1.27 s |
| Three of seven hosts fail, 12 trials† | **1.53 s** | | |
| A host rejoins with an empty disk | 0.27 s | 0.34 s | 0.30 s |
| A policy upgrade | 0.27 s | 0.29 s | 0.65 s |
| The upgrade from v0.3.0, with a window of 20 s; its target is 10 s | 1.98 s | 2.07 s | 1.67 s |

Each bold figure is the only trial of its row over 1 s. A silent leader costs about 0.6 s, so hosts that fail one shortly after the other can cost that twice.

## Faults and overload

| Figure | Target | Measured | Workload or benchmark |
|---|---|---|---|
| Fault seeds without a violation | 100 | 100 of 100, with 2,023 faults | `scripts/run-fault-seeds` |
| Longest write gap in nine leader crashes | 0.6 s | 89 ms† | `leader-crashes` on 8 cores |
| Clock rate with replicas 80 ms apart | 95% | 99.0%† | `wide-area` on 8 cores |
| Clock rate with all hostile clients at once, under a 4 GiB limit | 95% | 99.8 to 100% | `hostile-all-restarts` |
| Its slowest refutation | 2 s | 0.76 to 0.97 s | the same |
| Its share of time with `CLEAN` | 100% | 100% | the same |
| 280 refuters for each of 30 claims: p99 of the winners | 250 ms | 149 to **252 ms** | `refutation-bursts`, six runs |
| p99 of the others | 250 ms | **256 to 322 ms** | the same |
| p99 with all of them on one replica | 250 ms | **317 to 383 ms** | `./internal/node`, `RefutationBurst` |
| Slowest refutation with the leader's link at 20 Mbit/s, on separate machines | 2 s | 0.78 s† | 4,000 claims/s |

The hostile workloads need the whole machine. With its generator and replicas on 8 cores, `refutation-bursts` sends refutations
too late, and **false claims become final**†, since it has no watcher and sweep threshold 0.

## Sources and disk†

| Figure | Measured | Command or benchmark |
|---|---|---|
| Building the `full` chain of 3B events | 11 min and 46.4 GB | `bcr source build --preset full` |
| For an event: index; tables for proofs | 5.9 bytes; 8 bytes | |
| For a block: a source's headers; a replica's | 81 bytes; 44 bytes | |
| On a replica: a claim of the standard mix; a member of a large claim; an empty series claim | 1,100; 28; 160 bytes | `./internal/registry`, `SealAndFinalize` |
| EVM backfill on 8 cores at 50 ms, blocks/s (target 1,000): raw receipts; JSON | 1,175 to 1,330; **722 to 866** | `./internal/source/evm`, `Backfill` |
| go-ethereum's `ethclient`, which only fetches and verifies: 1 goroutine; 128 | 8; 266 to 320 | the same |

## One request at a time†

Medians in ms, from `./cmd/bcr`, `Features`. The command line includes starting the process.

| Feature | gRPC | JSON | Command line |
|---|---|---|---|
| Prove, sign and seal: an empty claim; 10,000 members | 4.1; 46 | 3.3; 72 | 46; 109 |
| A verdict; 10,000 verdicts | 1.8; 45 | 1.2; 213 | 34; 95 |
| Find an omission and refute | 6.0 | 5.4 | 40 |
| List 10,000 members | 32 | 131 | 137 |
