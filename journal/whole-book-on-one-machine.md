# The whole book on one machine

In the [third measurement](#third-measurement), `full-book` reaches at most 14,023 claims a second, and misses its 20,000. `end-to-end` exceeds its 10,000 in four runs of six, and misses it when the host withholds 9% of the cores or more. No completed run had a violation.
All runs are from a quiet machine of 32 cores (AMD EPYC, virtual, 128 GiB). Its host had other tenants, so the tables give the time for which its cores waited for the host's.

## First measurement

### `end-to-end`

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

### `full-book`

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

### The limit, and what stands in the way

The limit is the sum of the rooflines that the design estimated for each role: 335 µs for each of 2M claims on 32 cores is 21 s. It counts only CPU time.

The processors set the time. Run 2's CPU time alone is 184 s of 32 cores. In its first 120 s of load, `/proc/stat` shows 80% in user code, 10% in the kernel, 1% waiting for the disk
and 9% idle. There is no long tail: the last tenth of the seals took a tenth of the time. The seal's p99 is almost all in the proof, at the saturated source.

20,000 claims a second allow 1,600 µs a claim. Source, client and watchers take 1,901 without any replica, so no single role's gain suffices: the sum must fall by 46%.
The source is furthest from its roofline, at 15 times; the others are at 7 to 9. These runs took no profiles.

## Second measurement

The commands are the same. Each workload ran on a fresh machine of the same size, without AVX-512. These runs did not alternate with the first measurement's commits, so a difference between the two includes that of the machines.

### `end-to-end`

Each commit built its own chain, because the table format changed. The runs alternated in this order, without warm-up. The median rate is 4.0 times that of a05afb7.

| Commit | Claims/s (lower of sealed and settled) | Settled/s | Slowest refutation, ms | p99 of seal; verdict, ms | CPU µs a claim: replicas; source; generator; watchers | Cores used | Wait for the host, core-seconds |
|---|---|---|---|---|---|---|---|
| a05afb7 | 2,202 | 2,402 | 310 | 1,391; 169 | 8,051; 1,582; 1,274; 1,267 | 27.6 | 53 |
| c21225ae | 8,567 | 8,664 | 165 | 100; 34 | 1,409; 604; 544; 381 | 25.7 | 35 |
| a05afb7 | 2,165 | 2,385 | 351 | 1,341; 166 | 8,096; 1,585; 1,331; 1,342 | 27.5 | 66 |
| c21225ae | 8,909 | 8,996 | 137 | 96; 31 | 1,377; 595; 531; 374 | 26.2 | 6 |
| a05afb7 | 2,271 | 2,492 | 410 | 1,342; 162 | 8,151; 1,555; 1,256; 1,314 | 28.8 | 5 |
| c21225ae | 8,886 | 9,090 | 167 | 99; 32 | 1,381; 610; 538; 381 | 26.4 | At most 7 |

A claim takes 2,877 to 2,938 µs, against 3,299 in the best earlier run. The replicas account for three quarters of that difference. At this cost 32 cores allow about 11,000 claims a second,
so CPU time alone no longer excludes the target. The 512 closed-loop borrowers leave 6 cores unused. No run had more borrowers.

### `full-book`

- The commit is f6d783bf, again with 4,096 borrowers and the chain in tmpfs. The build, the plan and the chain took 838 s, the last two concurrently. Starting the cluster took 95 and 65 s, and the check 16 s.
- A third run has no result. The measurement's own deadline cancelled it after 263 s, start included, while it was still sending. The complete runs took 326 and 308 s.
- The times of half and 90% of the seals were not recorded, so the long tail is not measured. The report's `finish_ms` counts generators, and there is one; those times have to be derived from its `timeline`.

| | Run 1 | Run 2 |
|---|---|---|
| Time for 2M claims, s; times the limit | 185; 8.8 | 196; 9.4 |
| Claims a second | 10,828 | 10,181 |
| Violations, including capacity checks | 0 | 0 |
| All sealed; last verdict, s | 184; 195 | 196; 206 |
| Killed leader: down; answering; in service, s | 66; 82; 91 | 72; 86; 95 |
| Largest lag of a watcher, s | 1.0 | 1.0 |
| Wait for the host, core-seconds | 50 | 202 |
| `/proc/stat` until the last verdict, %: user; kernel and interrupts; disk wait; idle; steal | 72; 13; 2; 13; 0 | 71; 10; 3; 14; 3 |

| Phase: p50; p99; maximum, ms | Run 1 | Run 2 |
|---|---|---|
| Plan | 56; 243; 1,053 | 63; 253; 1,391 |
| Prove | 37; 506; 2,101 | 43; 423; 1,769 |
| Omission check | 57; 244; 1,226 | 64; 252; 1,153 |
| Upload, verify and commit | 118; 886; 3,744 | 128; 809; 3,746 |
| The whole seal | 337; 1,040; 3,861 | 362; 998; 3,802 |
| Sweep | 402; 754; 1,081 | 425; 753; 1,182 |
| Refute | 117; 360; 613 | 132; 366; 909 |
| Settle | 631; 1,225; 1,580 | 638; 1,655; 1,779 |
| Verdict | 61; 279; 785 | 72; 276; 693 |

| CPU time a claim, µs | Roofline | Best earlier run | Run 1 | Run 2 |
|---|---|---|---|---|
| Source | 62 | 950 | 605 | 620 |
| Client, with the generator | 64 | 419 | 461 | 478 |
| Five replicas, with the verification that gateways would do | 41 + 108 | 1,039 | 1,066 | 1,087 |
| 300 watchers | 60 | 532 | 484 | 514 |
| Sum | 335 | 2,940 | 2,616 | 2,699 |

### The limit, and what stands in the way

The limit is still 21 s, and the processors still set the time: run 1's CPU time alone is 163 s of 32 cores. The idle share includes the last 10 s, in which claims only wait for their window to end.

The gain is the source's. Its CPU time fell by 36%, and the seal's p99 from over 4 s to 1 s; most of that p99 is now in the upload and commit. The median seal rose from 0.23 to 0.35 s.
The replicas' gain in `end-to-end` does not appear here, and the client is 10 to 14% above its best earlier run.

20,000 claims a second allow 1,600 µs a claim, so the sum must fall by another 39%. Source, client and watchers take 1,550 without any replica, and every role is at 7 to 10 times its roofline.
No single role's gain suffices. These runs took no profiles.

## Third measurement

The commit is 3721534b, on one machine without AVX-512. Each of three rounds ran `end-to-end` on a05afb7, then on 3721534b, and then `full-book`, without warm-up. The commands are the same, but all chains were in tmpfs.
The build, the plan and the three chains took 697 s, concurrently. *Steal* is the share of the 32 cores that the host withheld during the load, from `/proc/stat`. The rates fall as it rises.

### `end-to-end`

| Commit | Claims/s (lower of sealed and settled) | Settled/s | Slowest refutation, ms | p99 of seal; verdict, ms | CPU µs a claim: replicas; source; generator; watchers | Cores used | Steal, % |
|---|---|---|---|---|---|---|---|
| a05afb7 | 2,043 | 2,436 | 579 | 1,383; 181 | 8,512; 1,583; 1,273; 1,371 | 26.8 | 3 |
| 3721534b | **8,930** | 8,930 | 190 | 117; 34 | 1,367; 386; 393; 311 | 22.8 | 9 |
| a05afb7 | 1,758 | 1,954 | 647 | 1,554; 252 | 8,382; 1,685; 1,448; 1,665 | 23.8 | 15 |
| 3721534b | **7,238** | 7,238 | 436 | 139; 43 | 1,549; 424; 450; 361 | 21.7 | 14 |
| a05afb7 | 2,367 | 2,581 | 413 | 1,345; 150 | 7,914; 1,495; 1,172; 1,274 | 29.0 | 0 |
| 3721534b | 10,665 | 10,899 | 197 | 117; 22 | 1,253; 366; 375; 287 | 24.9 | 0 |

Each pair gains 4.1 to 4.5 times. The median misses the target. [Three further runs](claim-cycle.md#result) on a quieter machine gave 10,057, 10,867 and 10,857.

### `full-book`

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Time for 2M claims, s; times the limit | 245; 11.7 | 143; 6.8 | 145; 6.9 |
| Claims a second | **8,162** | **14,023** | **13,837** |
| Violations, including capacity checks | 0 | 0 | 0 |
| Half; 90%; all sealed; last verdict, s | 151; 230; 244; 255 | 73; 129; 142; 153 | 73; 132; 144; 155 |
| Killed leader: down; answering; in service, s | 109; 124; 129 | 51; 63; 67 | 50; 64; 69 |
| Leaders, of which the kill explains two | 2 | 3 | 3 |
| Largest lag of a watcher, s | 2.4 | 0.9 | 0.6 |
| Largest resident memory of a replica, MiB | 4,434 | 4,844 | 4,827 |
| `/proc/stat` until the last verdict, %: user; kernel and interrupts; disk wait; idle; steal | 48; 9; 4; 14; 25 | 69; 9; 5; 16; 0 | 73; 10; 3; 14; 0 |

| Phase: p50; p99; maximum, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Plan, where it is [a call of its own](claim-cycle.md#the-proof-before-the-plan) | 0; 68; 982 | 0; 40; 610 | 0; 48; 575 |
| Prove | 44; 701; 3,612 | 15; 278; 1,433 | 21; 301; 3,483 |
| Omission check | 98; 474; 1,582 | 46; 199; 773 | 56; 214; 1,122 |
| Upload, verify and commit | 192; 1,079; 4,401 | 104; 1,039; 9,757 | 113; 997; 5,535 |
| The whole seal | 415; 1,545; 4,885 | 208; 1,112; 9,856 | 235; 1,107; 5,613 |
| Sweep | 495; 1,270; 1,601 | 334; 652; 1,197 | 350; 669; 1,516 |
| Refute | 163; 634; 1,108 | 93; 307; 991 | 102; 300; 1,177 |
| Settle | 716; 2,685; 2,952 | 643; 2,603; 2,713 | 649; 2,803; 2,974 |
| Verdict | 88; 493; 1,383 | 38; 173; 461 | 48; 206; 495 |

| CPU time a claim, µs | Roofline | Best earlier run | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|
| Source | 62 | 605 | 601 | 467 | 503 |
| Client, with the generator | 64 | 461 | 446 | 354 | 363 |
| Five replicas, with the verification that gateways would do | 41 + 108 | 1,066 | 975 | 717 | 754 |
| 300 watchers | 60 | 484 | 520 | 362 | 399 |
| Sum | 335 | 2,616 | 2,542 | 1,900 | 2,019 |

### The limit, and what stands in the way

The limit is still 21 s, and the processors still set the time: run 2's CPU time alone is 119 s of 32 cores. There is no long tail: the last tenth of the seals took under a tenth of the time.

20,000 claims a second allow 1,600 µs a claim, so the sum must fall by another 16% even if no core is ever idle. At the 27 cores that run 2 used, it must fall by 30%. Every role is at 5 to 8 times its roofline.

Two figures are worse than in the second measurement: the slowest seal (4.9 to 9.9 s, against 3.9), and the settlement's p99 (2.6 to 2.8 s, against 1.2 to 1.7). I did not find their causes or that of the third leader. These runs kept no logs or profiles.
