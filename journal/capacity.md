# Measuring capacity

[request-path.md](request-path.md) continues this page.

The targets were 10,000 claims a second and 5 times etcd. At 65dab8b the result is 8,500 with sweep threshold 0 and 9,400 with
threshold 2, which is 4.0 and 4.5 times etcd. That is within the noise of the 8,500 and 9,000 of 1b6b7af. Saturation no longer delays
refutations, but it starts at about the same rate.

Runs were on 32-core virtual machines that ran nothing else, unless marked. "Steal" is the share of busy CPU time that the host took.

## Trials

`workloads/capacity.json`. Each row is one run, and none had a violation. Machines A to D are separate instances. On A, etcd
stored 1,714 submissions a second, and on C 2,102.

| Machine, commit | Threshold | Offered | Sealed | Seal p99, ms | Slowest refutation, ms | `OVERLOADED` | Steal | Passed |
|---|---|---|---|---|---|---|---|---|
| B, 65dab8b | 2 | 11,500 | 9,132 | 15,340 | 441 | 1,196,644 | 1% | no |
| C, 65dab8b | 2 | 10,000 | 9,612 | 2,641 | 327 | 528,962 | 3% | no |
| C, 65dab8b | 2 | 9,400 | 9,393 | 231 | 218 | 13,417 | 0% | yes |
| C, 65dab8b | 0 | 10,000 | 9,290 | 5,331 | 384 | 606,845 | 1% | no |
| C, 65dab8b | 0 | 9,400 | 9,245 | 1,281 | 287 | 212,017 | 0% | no: verdict p99 |
| C, 65dab8b | 0 | 8,800 | 8,564 | 1,782 | 326 | 171,495 | 1% | no |
| D, 65dab8b | 0 | 9,400 | 8,432 | 6,034 | 303 | 509,122 | 1% | no |
| D, 65dab8b | 0 | 8,500 | 8,497 | 307 | 395 | 2,135 | 5% | yes |
| A, 372bcbc | 2 | 10,000 | 9,573 | 2,377 | 6,550 | 209,098 | 0% | no |

The generator resends a refused request after 5 to 320 ms. For a while it waited 80 to 640 ms, as the Go client does (c5858e3). That
was reverted, because it lightens the test after a failure. So these searches by `bcr-harness capacity`, at 170c8cf on machine A,
do not count as capacity:

| Threshold | Passed | Failed (sealed) | Steal |
|---|---|---|---|
| 2 | 8,381; 9,481 | 10,031 (9,753); 10,580 (10,309); 11,887 (10,937); 12,600 (11,443) | 0% |
| 0 | 9,481; 10,050 | 10,361 (6,554); 10,672 (10,259); 11,293 (11,065) | 9% over the search |

One search of 1b1f675, with the original backoff, ran on a newer processor (family 26; steal not recorded). It was stopped at a time
limit before its last trial. Whether the threshold or the host explains the second row is not known; on machine C threshold 2 was the
better one. etcd stored 2,866 submissions a second right after it.

| Threshold | Passed | Failed (sealed) |
|---|---|---|
| 0 | 11,321 | 12,000 (11,740) |
| 2 | 7,531; 8,519 | 9,507 (9,215); 10,681 (9,745); 11,321 (9,854) |

A complete search of 7c1beb7 on that machine reversed the order of the thresholds, which points to the host:

| Threshold | Passed | Failed (sealed) |
|---|---|---|
| 0 | 8,397; 8,916 | 9,434 (9,431, with a seal p99 of 2,062 ms); 10,000 (9,277) |
| 2 | 8,916; 9,451; 10,620 | 10,969 (10,964, with a seal p99 of 2,063 ms); 11,317 (11,011); 12,014 (11,224); 13,408 (10,127) |

All the optimizations together, in three alternating runs of `peak.json --rate 9000 --duration 15s` on family 25. The host was most
contended during the first pair.

| Commit | Sealed a second | Seal p99, ms | Detection p99, ms | Replica cores | Watcher cores |
|---|---|---|---|---|---|
| 372bcbc | 5,568, 8,672, 8,475 | 9,241, 1,025, 1,274 | 2,921, 1,909, 2,293 | 12.5, 15.0, 15.2 | 7.7, 8.8, 9.0 |
| 0fc8468 | 8,892, 8,968, 8,961 | 215, 159, 124 | 158, 99, 109 | 13.4, 13.9, 13.8 | 6.5, 6.5, 6.7 |

## What limits it

**Four replicas, not five.** Without a fault, 10,000 claims/s pass for 60 s with a seal p99 of 480 ms. Short runs mislead: one of
15 s sealed 14,060 a second, before compactions and with few claims on each wallet.

**The restarted replica returns late.** In most failed trials it averaged about 2.1 cores and the others 3.1. Its log at 11,500/s
shows why: the outage exceeded the retained 96 to 128 MiB, and 20 s after its restart it was still copying a snapshot from a saturated
peer. [Retaining the log for it](log-retention.md) has since removed the snapshot.

**Retries feed the saturation.** A failed trial has up to 1.7 refusals for each claim, and offering more seals no more. 372bcbc,
without the [concurrency limit](admission.md), refused less and sealed as much at 10,000/s, but took 6.5 s to refute.

**Run queues.** Saturated replicas use 3.1 to 3.3 of their 4 cores. In a 1 s execution trace of 372bcbc (busy machine), the apply
goroutine ran for 585 ms and was runnable for 354 ms, and a peer connection's reader waited a mean 7.6 ms for a processor, behind
client goroutines. Nearly all requests were in `Propose` or `WaitLinearizable`. Go's processors were idle for only 5% of that
trace, but in later saturated runs the kernel showed the cores 17 to 21% idle. That gap is unexplained.

The CPU profile is flat. Two replicas at 12,600/s offered, before the last changes to compaction and verdicts:

| Part | Share |
|---|---|
| `SubmitClaim`: proofs, signature, compression, checks | 21% |
| System calls, some of them inside other rows | 19% |
| Pebble's compactions and flushes | 14% |
| Apply | 11% |
| Allocation, inside other rows | 8% |
| `GetVerdict` | 6% |
| Peer connections; body writer; sweep feed | 5%; 4%; 3% |

## Roofline

From the design's unit costs, with 152 members in the mean claim:

| Resource | Cost of a claim | Limit | Measured at 8,500 |
|---|---|---|---|
| Replicas, 16 cores after the kill | 220 µs to verify and compress, 60 µs for the signature, 100 µs for two RPCs | 42,000/s | 1,650 µs; 1,810 at 1b6b7af |
| The other 12 cores | 600 µs for 300 checks, 100 µs for two RPCs | 17,000/s | 1,000 µs; 1,230 at 1b6b7af |
| One disk of 0.6 to 1.2 GB/s | 28 kB of bodies on 5 replicas | 21,000 to 43,000/s | not measured |
| Loopback | an estimated 60 kB submitted and 22 kB replicated | no link limit; its copies count as CPU | not measured |

The first row leaves out what all five replicas repeat: the log, apply, body writes, TLS and the feeds. Empty claims with 3
watchers and no verdict reads already cost 690 µs (13.9 cores at 20,000/s). A watcher's check costs 2.3 µs in all: see
[sweep-feed.md](sweep-feed.md).

## Tried without enough gain

| Change | Without | With |
|---|---|---|
| 128 MiB of heap ballast in a replica; cores of followers 1 to 4 at 10,000/s, rotated over 3 runs | 2.70, 2.74, 2.65, 2.62 | 2.63, 2.67, 2.73, 2.54, and 250 MiB more heap |
| Profile-guided optimization; the same runs | the same | 2.65, 2.71, 2.58, 2.59, and every package is compiled again |
| Large claims skip the queue of small ones; sealed of 30,000/s, one run | 10,353 | 9,719 |
| `GOMAXPROCS=6` on 4 cores; no concurrency limit; sealed of 15,000/s for 15 s | lost to 45% steal, twice | 13,424; 14,060 (one usable run each) |
| Heap ballast in watcher hosts (56ef14f, removed); 2,000 claims/s, busy machine | 2.58, 2.61, 2.51 cores | 2.27, 2.43, 2.31 cores, and 1.1 GB more memory |
| Four more Go threads than cores in a replica (49cf05c, removed); detection p99 at 7,000/s | 483, 86, 95 ms | 152, 139, 114 ms |
| The same; refutation p99 under bulk load | 93, 148, 220 ms | 149, 420, 125 ms |

The runs with 483 ms and 420 ms were in rounds with host contention. [bulk-refutation.md](bulk-refutation.md) and
[verdict-reads.md](verdict-reads.md) cover refutations under bulk load and the missed verdict rate. That rate was 133,100 a second on C,
against etcd's 97,600, and 97,500 on A with 21% steal, against 125,300.

## Earlier trials

`workloads/capacity.json`, 60 s with one leader kill, alternating between the commits. Each row is one run, and none had a
violation. The two thresholds differ by one step of the search, which is within the noise.

| Commit | Threshold | Offered | Sealed | Seal p99 | Slowest refutation | Replica cores | Watcher cores | Passed |
|---|---|---|---|---|---|---|---|---|
| v0.1.0 | 0 | 5,000 | 5,000 | 90 ms | 188 ms | 12.0 | 5.8 | yes |
| v0.1.0 | 0 | 5,500 | 5,498 | 80 ms | 128 ms | 12.4 | 6.1 | yes |
| v0.1.0 | 0 | 6,000 | 4,941 | 14,496 ms | 3,340 ms | 16.0 | 9.4 | no |
| 1b6b7af | 0 | 8,000 | 7,992 | 311 ms | 388 ms | 15.5 | 8.0 | yes |
| 1b6b7af | 0 | 8,500 | 8,496 | 363 ms | 411 ms | 15.4 | 8.1 | yes |
| 1b6b7af | 0 | 9,000 | 8,324 | 5,250 ms | 2,751 ms | 17.0 | 9.4 | no |
| 1b6b7af | 2 | 8,000 | 7,996 | 244 ms | 269 ms | 15.3 | 8.4 | yes |
| 1b6b7af | 2 | 9,000 | 8,990 | 723 ms | 773 ms | 16.2 | 8.9 | yes |
| 1b6b7af | 2 | 9,500 | 9,176 | 2,064 ms | 2,549 ms | 16.7 | 9.5 | no |

The failure of v0.1.0 is weak evidence: its virtual CPUs waited 107 s for the host in that round, against under 4 s in the
others. Without a leader kill it saturated at 6,434 to 7,126 claims/s, with the older generator. So its capacity lies
between 5,500 and about 7,000.
