# The replicas' CPU time on one machine

## Problem

With everything on 32 cores, [five replicas took 1,700 µs for a claim of `end-to-end`, and 1,039 for one of `full-book`](whole-book-on-one-machine.md). Nobody knew why the two differed.

## Method

"Quiet" is a virtual machine of 32 cores that ran nothing else: an AMD EPYC without AVX-512. Its runs are `end-to-end` without the kill, for 10 to 15 s and with a window of 3 s, so they have about
100,000 claims. The first run on a new machine lost about 15% to page faults. "Busy" is four cores of a shared machine with AVX-512, and 9 watchers. Profiles are `perf record -g` of all five replicas
for 4 or 5 s, so they include the kernel. "bd9b3db2" is that commit before its last rebase. Each sample counts for one part, and the shares are scaled to the run's CPU time. The rooflines are estimates.

| µs a claim, quiet | Roofline | `end-to-end` at f61418b3 | With 5 Go processors each | At bd9b3db2 | `full-book` of 150,000 claims at f61418b3, 5 processors |
|---|---|---|---|---|---|
| Upkeep of the proven set | 5: the positions, five times | **371** | 343 | 232 | 9 |
| Omission check and plan | 3 | 82 | 70 | 58 | 27 |
| Proofs | 60: the hashes | 237 | 202 | 198 | 229 |
| Signature | 47: the library by itself | 91 | 80 | 77 | 87 |
| Go's scheduler, collector and stacks | 0 | **255** | 141 | 148 | 81 |
| Peer connections | 20: 20 kB through TLS | 141 | 115 | 117 | 75 |
| HTTP, with the upload | 25: 34 kB | 137 | 111 | 115 | 135 |
| Storing packs | 20: five hashes and copies | 103 | 93 | 97 | 64 |
| Apply, Pebble and the address table | 15 | 98 | 83 | 81 | 136 |
| Raft and its log | 5 | 71 | 57 | 59 | 38 |
| Sweep feed | 5 | 62 | 51 | 52 | 49 |
| Checks, proposals and read barriers | 5 | 62 | 51 | 60 | 56 |
| Verdict | 5 | 50 | 39 | 43 | 33 |
| Rest | | 24 | 18 | 35 | 17 |
| **Sum** | **215** | **1,784** | **1,454** | **1,372** | **1,036** |

The difference between the workloads is the [proven set](proven-set.md#overlapping-claims). The claims of `end-to-end` are random ranges of a limited number of wallets, so they overlap, and every replica merged each.

## Changes

| Change | Gain by itself |
|---|---|
| A local cluster gives each replica and gateway `GOMAXPROCS` of its share of the cores | Quiet, with 5 against 32, alternating: 1,949 and 1,784 to 1,531 and 1,454 µs; 6,513 and 7,514 to 7,897 and 8,352 claims a second. With 32, idle threads spin and the collector marks on all of them. Five replicas now get 6. |
| The proven set merges only the members that it lacks | 343 to 232 µs in the table, which includes a mistake: see below. Busy, 80,000 claims into a run: 10% of the replicas. |
| Proofs: the body codec keeps whole words in registers, and the proofs are loaded in address order | Busy, `BenchmarkVerifyMembers` with 10,000 members, lowest and median of 24: 764 and 977 ns a member; 657 and 967 with the codec; 609 and 801 with both. **The quiet profile shows no gain.** Header entries are also loaded ahead, which was not timed. |
| The results of empty claims wait 1 ms for others, and not 10 | Only measured with the previous row. Quiet, alternating: the median seal from 50.7, 47.9 and 46.1 to 43.2, 43.3 and 42.7 ms; 6,658, 7,903 and 8,325 to 8,669, 8,370 and 8,632 claims a second. The first run lost 80 core-seconds to its host. |
| A late batch of reads doubles its goroutines every 10 ms | Not timed. Before, each remaining call got one after 10 ms. On a saturated replica on separate machines, 88% of the evaluation ran that way, and a verdict took 180 µs, a sixth of it to grow stacks. |
| A policy's bare name is resolved without a copy of the request | 3% of a verdict in a busy profile |

My first merge of the new members appended them to a new slice, which was 37% of a replica's allocated bytes. A reused buffer took the upkeep from 15.1 to 12.6% (busy, one run each).
At c4720308, which has all of this, three quiet runs gave 7,294, 8,915 and 8,232 claims a second, at 1,546, 1,305 and 1,347 µs.

## Rejected, or not built

| Option | Result |
|---|---|
| The log's intervals grow only above 12 MiB a second, instead of 4 (6eb6d6ac) | 8,877, 8,193 and 8,123 claims a second, alternating with the three runs above. The log was written half again as often, and reads took as long as before. I had expected 8 ms less for each claim. |
| Writing to a larger address cache's pages before reading them (d9d95abd) | Half the page faults. Growth to 512 MiB took 692, 631 and 636 ms, against 765, 724 and 581. With huge pages, 1,697, 381 and 862. |
| A replica that adapts its own `GOMAXPROCS` | Not built: the workers that leave a processor to refutations are counted at the start, and a replica with a host of its own loses nothing by idle threads. |
| Recovering eight signatures at once in vector registers | Not built: at most 60 µs, for elliptic-curve code of our own. |

## Other loads

Quiet, at bd9b3db2, one run each, beside three runs of `end-to-end` with 8,370 to 8,669 claims a second.

| Load | Target | Result |
|---|---|---|
| One account pays for 90% (`one-payer.json`) | 80% of the peak | 8,638 a second: 100% |
| Seven replicas | 80% | 7,266: 84% |
| A lone empty claim (`idle-empty.json`, 300 claims) | p99 of 6 to 11 ms | p50 3.0 ms, p99 4.8 ms |
| 100,800 verdicts a second beside 7,200 claims, which was 83% of the peak | p99 of 50 ms beside 70% | **Missed twice,** with 7.3 and 8.5 s |

In the first of those two runs, the generator's one goroutine started only about 60,000 verdicts a second. With eight, one replica answered 177,000 verdicts in about 5 s, after 405 ms each, and got no claim.
The Go client sends a call to a replica that has an open batch. A call that finds the batch closed on its arrival opens the next one there, and under a backlog some call always does.

| 32,000 calls at once on 32 busy cores, to five simulated replicas | The busiest one's share in three runs, % |
|---|---|
| Before | 77, 58, 91 |
| An open batch attracts calls only while its replica is within 256 calls of the least loaded | 42, 21, 47 |
| Also no lock between a call's selection and its count | 44, 24, 23 |

My first reproductions showed no difference, because the tests' helper turns balancing off. `verdicts-beside-claims.json` now offers 6,300 claims a second.
In busy profiles, a further verdict costs a replica 24 µs and the generator about 35, so 100,000 a second need six cores.

## What stands in the way

- **The profile is flat.** Beside the proven set and the proofs, no part exceeds 13%, and most are 3 to 20 times their roofline. The kernel is 25% of the whole, Pebble 11% and allocation 7%, in hundreds of call paths.
  A replica handles about 60 claims for each write of its log and batch of apply. So apply took about 10 µs of CPU time a claim, and 14 of wall time, against a target of 6.
- **A gateway** took 343 µs (busy, one run): proofs 128, the signature 56, reading uploads 30, and sending packs 23. Those four alone exceed its target of 200.
- **`end-to-end` is a closed loop.** Its 512 borrowers need a cycle of 51 ms for 10,000 claims a second, and took 59 with 15% of the machine idle. The replicas held the omission check for 8 ms, the claim for 21 and
  the verdict for 8. The rest is the proof and the client's batches.
