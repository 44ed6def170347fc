# The whole book on one machine

Both targets for one machine are missed: `end-to-end` reaches 6,882 to 8,041 claims a second of 10,000, and `full-book` 7,749 and 10,025 of 20,000. No run had a violation.
All runs are from a quiet machine of 32 cores (AMD EPYC, virtual, 128 GiB). Its host had other tenants, so the tables give the time for which its cores waited for the host's.

## `end-to-end`

```sh
scripts/build-harness && bin/bcr source build --data-dir chain --preset medium
bin/bcr-harness run workloads/end-to-end.json --source-dir chain --json
```

The runs alternated in this order, without warm-up. The median rate rose 3.5 times.

| Commit | Claims/s (lower of sealed and settled) | Settled/s | Slowest refutation, ms | p99 of seal; verdict, ms | CPU µs a claim: replicas; source; generator; watchers | Wait for the host, core-seconds |
|---|---|---|---|---|---|---|
| a05afb7 | 1,851 | 2,064 | 675 | 1,537; 217 | 8,106; 1,636; 1,363; 1,399 | 339 |
| e3fc18be | 6,882 | 6,919 | 294 | 145; 39 | 1,842; 673; 553; 460 | 176 |
| a05afb7 | 1,982 | 2,187 | 451 | 1,497; 183 | 7,936; 1,649; 1,392; 1,444 | 242 |
| e3fc18be | 7,004 | 7,172 | 182 | 133; 39 | 1,832; 675; 558; 464 | 122 |
| a05afb7 | 2,368 | 2,607 | 295 | 1,332; 163 | 7,705; 1,455; 1,182; 1,201 | 1 |
| e3fc18be | 8,041 | 8,132 | 158 | 105; 32 | 1,701; 651; 517; 430 | 1 |

The last run used 27 cores. At its 3,299 µs a claim, 32 cores allow 9,700 claims a second, so more than its 512 borrowers would not reach the target either.

## `full-book`

```sh
scripts/build-harness
bin/bcr-harness book plan workloads/full-book.json --book book.bin
bin/bcr source build --data-dir /dev/shm/chain --preset full
mkdir runs
bin/bcr-harness book run workloads/full-book.json --source-dir /dev/shm/chain --book book.bin --borrowers 4096 --dir runs --json
```

- The commit is 63223d25. a05afb7 has no such workload, so nothing alternated with it. There are two runs: the time for a third ran out.
- The runs have 4,096 borrowers instead of the workload's 1,024, because 20,000 claims a second at 0.2 s for a seal need 4,000. There are no gateways and no archive.
- The chain (59 GB) was in tmpfs, because the disk, with about 75 GB free, could not hold it beside five replicas. So the source and watchers never read a disk. The replicas' data was on the disk, and left 16 GB free.
- The build, the plan and the chain took 768 s together. Starting the cluster took 88 and 61 s, and the check 13 and 12 s. None of that is timed.

| | Run 1 | Run 2 |
|---|---|---|
| Time for 2M claims, s; times the limit | 258; 12 | 200; 9.5 |
| Claims a second | 7,749 | 10,025 |
| Violations, including capacity checks | 0 | 0 |
| Half; 90%; all sealed; last verdict, s | 137; 234; 258; 268 | 106; 178; 199; 210 |
| Killed leader: down; answering; in service, s | 93; 111; 120 | 70; 85; 93 |
| Largest lag of a watcher, s | 1.2 | 1.2 |
| Wait for the host, core-seconds | 324 | 9 |

| Phase: p50; p99; maximum, ms | Run 1 | Run 2 |
|---|---|---|
| Plan | 36; 221; 1,005 | 38; 219; 890 |
| Prove | 38; 6,374; 14,711 | 34; 3,998; 10,227 |
| Omission check | 37; 218; 1,188 | 39; 234; 1,335 |
| Upload, verify and commit | 75; 621; 4,947 | 83; 613; 3,236 |
| The whole seal | 219; 6,626; 14,944 | 230; 4,250; 10,602 |
| Sweep | 304; 667; 1,395 | 325; 637; 1,316 |
| Refute | 82; 316; 611 | 89; 286; 1,093 |
| Settle | 617; 1,515; 1,692 | 624; 1,804; 2,005 |
| Verdict | 47; 318; 872 | 51; 288; 1,327 |

| CPU time a claim, µs | Roofline | Run 1 | Run 2 |
|---|---|---|---|
| Source | 62 | 1,083 | 950 |
| Client, with the generator | 64 | 507 | 419 |
| Five replicas, with the verification that gateways would do | 41 + 108 | 1,328 | 1,039 |
| 300 watchers | 60 | 642 | 532 |
| Sum | 335 | 3,560 | 2,940 |

## The limit, and what stands in the way

The limit is the sum of the rooflines that the design estimated for each role: 335 µs for each of 2M claims on 32 cores is 21 s. It counts only CPU time.

The processors set the time. Run 2's CPU time alone is 184 s of 32 cores. In its first 120 s of load, `/proc/stat` shows 80% in user code, 10% in the kernel, 1% waiting for the disk
and 9% idle. There is no long tail: the last tenth of the seals took a tenth of the time. The seal's p99 is almost all in the proof, at the saturated source.

20,000 claims a second allow 1,600 µs a claim. Source, client and watchers take 1,901 without any replica, so no single role's gain suffices: the sum must fall by 46%.
The source is furthest from its roofline, at 15 times; the others are at 7 to 9. These runs took no profiles.
