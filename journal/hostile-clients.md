# Every hostile client at once

`hostile-all.json` had never finished, so nothing showed that the defenses of [one-admission-layer.md](one-admission-layer.md) work together.

## Results

Single runs at about 17d01d9, none with a violation. *One machine* is an idle 32-core AMD EPYC. *Separate machines* are 12 VMs of 8 cores, over TLS:
five replicas pinned to 4 cores, three for the source, watchers and held requests, and four generators with a quarter of each rate. A temporary patch gave the hostile
clients TLS, and a script restarted the watchers. There, and in `hostile-all-restarts` on one machine, each process of the cluster had a hard limit of 4 GiB.

| Workload | Machines | Clock | Slowest refutation, s | Also |
|---|---|---|---|---|
| `hostile-all-restarts` | One | 95.8% | 1.91 | 2,419 of 2,419 CLEAN; 2 term changes; replicas 1.7 GiB |
| | Separate | 96.4% | 1.23 | 2,075 CLEAN, 265 unanswered, none otherwise |
| | Separate, again | 99.7% | 1.10 | 2,163 CLEAN, 210 unanswered, none otherwise |
| `hostile-all` | Separate | 99.7% | 1.13 | 1,130 CLEAN, 987 `TAIL_UNSWEPT`, 311 unanswered |
| `late-evidence` | Separate | 100% | 0.48 | 264,000 self-refuted claims; all CLEAN |
| `refutation-bursts` | One | 99.5% | 0.58 | p99 211 ms for winners, and 299 ms for losers, against a target of 250 |
| `overload` | One | 99.3% | 2.30 | 16,883 claims/s; see [below](#slow-refutations-under-overload) |
| `hostile-clients` | Separate | 100% | 0.11 | With a sweep threshold of 2 |
| `filters-small` | One | 100% | 0.72 | Heap of 300 watchers 2.1 GiB |
| | Separate | 99.7% | 0.38 | 1.7 GiB |
| `filters-large` | Separate | 99.6% | 0.27 | 1.4 GiB; all sealed after 69 s |

`BenchmarkMemoryUnderFlood` passes, with peaks of 224 to 575 MiB, and 1,067 MiB for unread streams.

In `hostile-all`, two of three designated watchers run for at most 0.5 s and are then down for up to 30 s. Without a sweep quorum, `TAIL_UNSWEPT` is the
right verdict. That fault is unchanged. `hostile-all-restarts` kills all three about every 3 s, for under 1 s.

Nearly all unanswered verdicts belong to one generator in each run. Its 70 refuters asked for more TLS handshakes than its host's share, and it stayed degraded
until the load ended. The other hosts kept their rates.

## A host that exceeded its handshake share

The client's dial timeout of 3 s covered both the wait for one of 32 handshake slots and the handshake. Once that queue was 3 s long, each dial got its slot
just before it expired. The server spent the host's share on abandoned handshakes, so the pool stopped growing and the queue never drained.

`TestHostRecoversUnderLoadAfterExceedingTheHandshakeRate` needs 1,600 connections from a listener that allows 200 handshakes a second. With retries and 24 s of
simulated load, the last call that failed or was delayed by 0.5 s started at:

| Client | 8 clients | 70 clients |
|---|---|---|
| One timeout | The end, with dials rising from 350 to 1,500 a second | 16 s |
| The timeout restarts with the slot. Kept. | 11 s | 16 s |
| The same, and a dial leaves the queue when its request ends | 11 s | 16 s |

The first guess was that the many refuters sustained the overload. Many small clients recover by themselves; a busy client with a long queue did not.
The runs on separate machines were not repeated.

## Slow refutations under overload

In a history of `overload`, refutations took under 0.7 s until the rate reached 21,000 claims a second. Within two seconds, three watchers then won all of them,
and the slowest took 1.5 s. In instrumented runs, a designated watcher had at most 6 queued counts and 1 queued assigned refutation, but up to 119 queued backup
refutations, mostly at a concurrency of 1. So claims are assigned to watchers that have fallen behind, and the designated ones refute them as backups. Only the seal
throttle bounds that queue, and it began at a lag of 1.5 s, which leaves too little of 2 s to drain it.

Single runs on a shared 32-core machine. Other tests ran beside the first, which did not reach the 2.3 s of the idle machine.

| `maxSweepLag` | Offered | Sealed a second | Slowest refutation, s | Also |
|---|---|---|---|---|
| 1.5 s | 30,000 | 13,668 | 1.50 | |
| 1 s. Kept. | 30,000 | 15,796; 16,423 | 1.09; 1.21 | Two runs |
| 1 s, with 128 assigned refutations at once instead of 32 | 30,000 | 16,549 | 1.25 | A wrong guess: that queue is empty |
| 1 s | 15,000 | 14,960 | 0.53 | The lag peaked at 0.72 s, so it refused nothing |

Not built: assigning claims only to watchers that keep up. A replica knows what it has sent to a subscriber, but not what the subscriber has counted.

## What was wrong

I expected the timeouts to come from the busy machine alone. A goroutine dump showed 7,700 goroutines of the generator waiting for one mutex of its
`http.Transport`, behind 950 runnable feed readers. Each refuter now has its own client, and held requests their own process. The requests are the same.

| Finding | Change | Gain |
|---|---|---|
| Backlog reads of lagging subscribers took 25% of a replica's CPU time | Read records in growing chunks | From 25% to 19% |
| | Charge the reads of a host with over 8 streams to its feed bandwidth. Charging everyone would slow a lone audit. | To about 3%, but on separate machines |
| Each watcher kept its own copy of every small filter | Share the decoded filter, and weigh the backlog by its size | Heap from 10.1 to 2.1 GiB, together with faster counts |
| Queued losers of a burst were still simulated | Check again on the worker | Not measured alone |
| Borrowers could have a keeper's calls to a source refused or queued | Reserved capacity and workers | `TestKeeperIsServedWhileBorrowersSaturateTheSource` |
| Large verdict scans polled for one lock, so the host with most requests won it | One worker, with hosts in turn | `TestOneHostsLargeScansStarveNoOtherVerdict` |

A source is untrusted, so its credential is signed for the source id, which no replica accepts. It can be replayed to another source of the chain, so there an account
has a share for each host.

## Failures without enough cores

With a whole cluster and its generator on one VM of 8 cores:

| Workload | Result |
|---|---|
| `refutation-bursts`, which needs 10 cores and has no watcher | 122 false claims became final with one client, and 465 with 280: the generator ran more than a window late. v0.2.0, without keepers, lost none. |
| `hostile-all-restarts` | Clock 53%, 6 term changes, slowest refutation 12.4 s, and 5 failures of the client behind nginx |
| `overload`, `filters-small` | Clock 72% and 66%, slowest refutation 1.4 and 9.1 s, no violation |
| `filters-large` | Had not finished reading back after 280 s |
| `late-evidence`, twice | Clock 95.2%, slowest refutation 1.7 and 2.6 s, no violation |

On 32 cores shared with other work, three combined runs did not finish, and a fourth exhausted the generator's file descriptors.

## Why false claims became final in a burst

`refutation-bursts` offers 21,000 refutations a second, whatever the machine can send. On 8 cores that other work shared, 699 of 1,125 false claims became final.
The history has no attempt for any of them within its window of 5 s: the first began 5.6 to 21 s after the seal, and took 0.24 s at the median. It had waited in the generator
behind the losing refutations of earlier claims. v0.3.0 lost 853 on the same cores. A watcher drops its queued refutations when the feed announces the winner, but these refuters do not,
and the workload has no watcher. Why v0.2.0 had enough capacity was not measured.

The same load exposed a feedback in the Go client. Each of 280 clients took its own scheduling delay for a silent replica, probed all five on new connections, and failed over.

| On 8 shared cores, one run each | False and final | Failed attempts |
|---|---|---|
| Before | 982 | 67,895, most for lack of file descriptors |
| Clients of a process share what they hear, and probe on at most 2 connections | 699 | 2,114 |

That was also the timeout of `hostile-all-restarts`: without descriptors the harness could not restart the designated watchers, so nothing became final.
The shared state alone did not end it, because a refuter that failed over kept connections beyond its share. With `MaxConnectionsPerReplica` the generator peaked at 13,700 of 20,000.

On 32 cores at a load average of 20, the losers' p99 was 1.1 s in the first second, in which 8,400 connections open, and 186 to 279 ms from the fourth on. One burst is 2.7% of the
requests, so the first one sets the p99 of the run. Garbage collection was 27% of the generator's CPU time, and it now has the servers' heap ballast.
Not built: answering a loser before Connect decodes it. Decoding and encoding are about 15% of a replica's CPU time, and it would be a second request path.

All completed runs after these changes, on 32 shared cores. No false claim became final, and every answered verdict on a clean wallet was `CLEAN`.

| Workload | Cores that the generator got | Result |
|---|---|---|
| `hostile-all-restarts`, before the last changes of the throttle | 2.4 | Clock 85.4%, slowest refutation 3.9 s |
| `hostile-all-restarts` | 2.6 | 97.1%, 5.2 s. A disk stalled, and the five clients behind nginx failed. |
| `hostile-all-restarts` | 5.2 | 99.8%, 2.1 s |
| `refutation-bursts`, without the ballast | 7.6 | p99 389 ms for winners, and 636 ms for losers |
| `refutation-bursts` | 5.9 | 286 ms, and 362 ms |
| `BenchmarkRefutationBurst` | | p99 843 ms |

## What reproduces each failure of v0.2.0

| Case | Test or workload | On v0.2.0 |
|---|---|---|
| Stalled refutations | `TestClockRunsWhileOneHostStallsRefutationsOnAMajority` | Fails¹ |
| Held streams | `TestWatcherSubscribesWhileTwoHostsHoldSweepStreams` | Fails¹ |
| Unfunded resends | `TestUnfundedAccountStoresNothing` | 40 MB are written |
| A bond of 2 | `TestMinimumBondGrowsWithTheSizeOfAClaim` | Sealed |
| Distinct filters | `filters-small`, `filters-large` | Timeout, 20 GiB¹ |
| Late evidence | `TestOpenClaimsGoBeforePendingLateEvidence`, `late-evidence` | The test fails¹; the workload was not run |
| Bursts | `BenchmarkRefutationBurst` | 998 to 1,818 `OVERLOADED` in a burst, in three runs; now none in three |
| nginx | `TestFeedsFlowThroughNginx`, `TestClaimOverTheBodyLimitOfNginxIsAnError` | Fail¹ |
| Slow leader | `TestDelayedLeaderHandsOver`, `TestLeaderWithSaturatedLinkHandsOver` | Fail¹ |
| Snapshots | `TestSnapshotIsRefusedUntilDiskHasSpace`, `TestSnapshotThatOutlastsRetainedLogConverges` | Fail¹ |
| Resend with other members | `TestResendWithOtherProvenMembersIsRefused` | Acknowledged |
| Leaks | `TestErrorOmitsTheURLAndTheEndpointsText`, `TestRedactRemovesOnlySecretInputs`, `TestLoadKeyRefusesAFileThatOthersCanRead` | Not run |
| Range just past the head | A case in internal/node/bad_input_test.go | Not run |
| Clients start at one replica | `TestNewClientsStartAtDifferentReplicas` | Not run |
| Watchers' backoff | `TestRefutationsBackOffWithoutAQuorumAndResumeWithIt` | Not run |

¹ As recorded with its fix, and not repeated.

`refutation-bursts` passes on v0.2.0, with a winners' p99 of 193 ms, and so did the benchmark while it spread its connections over five replicas. The failure
needs them on one replica, where every client of that release started. There the p99 is now 464 to 637 ms, with everything on one VM of 8 cores.

## Bursts on a quiet machine

Six runs of `refutation-bursts` alternated with v0.3.0 on 32 cores. The winners' p99 was 149 to 252 ms, against 194 to 297, and the losers' 256 to 322 ms, against 280 to 450.
In one profiled run, a typical burst had a p99 of 130 ms, and the generator's delay before sending one of 80 ms. The first burst, which opens the connections, took 291 ms.

In `BenchmarkRefutationBurst`, 89% of the mutex wait was in `sync.Pool`, since each of its 280 Connect clients had a pool. It now has one client with 280 connections.
The p99 went from between 385 and 500 ms to between 317 and 383, in longer runs, and that is no gain of the server. `GOGC=1000` did not help on a busy machine.
