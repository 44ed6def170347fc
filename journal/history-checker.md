# Checking a history

## Problem

P1 to P5 must be checked on histories of up to millions of requests, and the checker must be able to fail.

## Design

Every response carries a commit index, and the decision feed is a total order. So the checker needs no search: it
verifies that the feed is legal, that each response equals the feed's state at its index, and that indexes respect real
time. The same indexes bound when each entry was committed: after the last linearizable read that missed it, and before
the first response that showed it. That gives the real duration of each window, and the detection latency, without a feed
subscriber that would load one replica during the timed part.

Porcupine is a second check that ignores commit indexes. It runs on each claim separately. One model of all balances
was not tried, because transfers connect every account.

## Where the checker was wrong

| Symptom | Cause | Replacement |
|---|---|---|
| 435 changed member sets in the first smoke run | The plan copied the members' digest before it was computed | Copy it after proving |
| Porcupine timed out (10 s) on a claim with 300 refuters | 299 equal, concurrent lost refutations have 2^299 subsets | Keep the one that ended first. A settled claim stays settled, so this is exact. |
| Seeds 1, 7 and 9 of the first 16: the clock gained 510 to 517 ms, limit 500 | At a load average of 200 the credit was late, and the clock then returned to its earlier lead. There was no outage in those intervals. | Below |
| No refutation lost in `race-deadline` (893 of 893 won) | They were sent within 100 ms of the reported end of the window, and the closing tick comes later | Move the send time after each win or loss: 760 won and 130 lost |

The clock check now measures the same 500 ms from the best reading of a 2 s span. That has two blind spots: a gain within
2 s after an equal loss, and a jump in the first 2 s of a run. So a check with no allowance was added: the clock may not
reach a claim's reported deadline before a full window with a quorum. The author of the fault injector, a model that did
not write the change, checked it. It found the clock check alone weaker and P2 as a whole stricter, and required the
planted clock bug to be run against the new checker, which is the run below.

## Seed 357: Porcupine timed out on equal reads

Seed 357 of `workloads/faults.json` failed with `Unknown` after 10 s on a claim with 37 operations; 45 s is not enough either.
26 reads overlapped the refutation: 3 saw `OPEN` and 23 saw `REFUTED`. The search applied the settlement before the `OPEN` reads,
and then tried the 2^23 subsets of the others. 8b0401c keeps two of each group of equal reads: the first to end and the last to
start. That leaves 10 operations and takes 0.14 ms. A model that did not write the change reviewed it and accepted it.

- The 37 operations are linearizable: the seal at 4.645 s, the `OPEN` reads at 5 s, the refutation at 5.286 s, and every other call at its end.
- The check is exactly as strict if a claim never returns to a state. Old and new agreed on all of 197,411 random histories of a
  claim, 47,427 of them illegal. `TestPorcupineDecidesManyConcurrentEqualReads` times out on the old code.
- One exception: a settlement in the feed with status `UNSPECIFIED` returns the model to "absent". The new check accepted 50 of 14,276
  such histories that the old one rejected. Other P5 checks rejected all four directed cases. P3 now [rejects that status](bug-k35-settlement-without-status-passes-checks.md) by itself.

## Planted bugs

Each bug was planted alone in a scratch copy, and run with `workloads/faults.json --sweep-threshold 0`.

| Promise | Bug | Seed | Violations |
|---|---|---|---|
| P1 | The Raft log skips fsync | 18 (power loss of all) | P1 4,246; also P2, P3, P5 and verdicts |
| P2 | A new leader credits the time since the last tick that it applied | 1 (majority partitioned, then killed) | P2 604 |
| P3 | The refuter is paid twice | 18 | P3 964 |
| P4 | A member's proof is not compared with the events root | 18 | P4 123 |
| P5 | Reads skip the read barrier | 18 | P5 1,665; also P1 and P2 |

The first two bugs survived their first run. It used a plain `go build`, which lacks the `clock_offset` fault, so the same
seeds drew schedules without any quorum loss. One seed is thus a weak test: of 100 seeds, 49 lose the quorum, and there
are 9 power losses of a majority. `workloads/quorum-loss.json` scripts both, and catches the first bug with 879 violations
of P1 and the second with 1,067 of P2.

## Results

`scripts/run-fault-seeds` on commit 10236fe, seeds 1 to 100, on a machine with a load average of 30 to 170: 849 faults of
all 19 kinds, 277,890 sealed claims, 28,576 refutations, 25.6M conditions and no violation.
Seeds 101 to 200 on a1653ae: 804 faults, 277,628 sealed claims and no violation.
Seeds 301 to 400 on bba5092: 935 faults, 278,112 sealed claims, and only the timeout of seed 357 above.

Thirty minutes of faults on separate machines had no violation on bac53e6 (153,970 sealed claims), 170c8cf (146,176) or bba5092
(144,349). The slowest `NO_QUORUM` took 2.8, 3.5 and 3.0 s, and in the last two `no_quorum_wait_ms` reached 5.2 and 8.1 s. Those runs
pause replicas for 4 s and cut their power, which the harness cannot see. With partitions alone, both figures had a maximum of 858 ms
in 57,963 attempts. The slow attempts of the long runs were not matched to their faults one by one.

That workload is too light to compact the log, so those seeds send no snapshot. `workloads/faults-snapshots.json` does; its
runs are in [fault-injection.md](fault-injection.md).

## Three cluster tests that assumed a fast test process

`go test -race ./...` starved the tests of `internal/node`, and three failed. A model that did not write the replacements reviewed
them, and planted bugs against both versions.

| Test | Cause | Replacement | Planted bug caught: old, new |
|---|---|---|---|
| `TestWindowDoesNotRunWithoutAQuorum` | The cluster ran 11 s before the pause, against a 3 s window. The log cannot show on which side of the pause the claim became final; the clock's code cannot credit such a gap. | Bounds the clock's gain by the elapsed time less the outage | Whole outage credited: 4 of 6, 5 of 6. 2.5 s credited: 0 of 4, 4 of 4. |
| `TestInvalidRefutationsReachNeitherTheLogNorTheClock` | 42 s of ticks exceeded its bound on entries | Subtracts the ticks, and allows a tenth as many others | 0 of 1, 1 of 1 |
| `TestSubscriberThatStopsReadingIsDisconnected` | It never saw its streams admitted; the log does not say why | Subscribes until it does | No timeout: 1 of 1, 1 of 1 |

Both versions of the last test read only the metric. Since e57565c it also requires the stream to end.

## Review of the optimizations, 372bcbc to 14866b3

A model that wrote none of these changes compared each changed test and check with its earlier version. No file in
`workloads/`, in the harness's checker or in its fault injector changed.

| Changed | Verdict |
|---|---|
| Simulation: leader with a stalled disk | Stricter. 239c4f7 removed its 4 MiB override, so the window is the simulation's 4 KiB. The 100 ms limit never changed. |
| Simulation: read check, random faults | Stricter. A read must reflect what was applied when its round was sent, and each seed also runs with term polls. |
| Simulation: other directed scenarios | Equal, but they run without polls, unlike production. All pass with polls too, once the scenario of lost read replies also drops poll replies. |
| Stalled subscriber, memory floods, 300 watchers, index fuzzer | Stricter: the stream must end; a hard limit of 2 GiB; under 10 proofs a claim instead of 60; two passes |
| Log compaction, interrupted index merge, refutation list, capacity search | Equal. They follow four spare segments, real temporary names, a new parameter and smaller steps. |
| Header store's `requireChain` | Weaker: it checked events roots only after every repair. a5b5193 restores the check at each height, which passes. |
| `test/blackbox` | Stricter: 12 more rules and five protocols. At one rate, each earlier scenario runs about 10% less often. |
| Harness generator | The same checks, but lighter retries: 80 to 640 ms after `OVERLOADED` instead of 5 to 320 ms. The Go client does that only for claims; the generator also for refutations, transfers and reads. `overload` retries no refusal unless an earlier outcome was unknown. bba5092 restored the original backoff. |

The review of the replication, transport, admission and HTTP code found two bugs, each shown by a failing test first.

| Bug | Fix |
|---|---|
| After an unrequested 1xx response, as from a proxy, `internal/unary` gave the next call on that connection the previous call's answer: another wallet's verdict | 18d4d5d |
| The direct path dropped the trailers of gRPC over HTTP/1.1 | c93098e |

It found none in term polls, evaluation before the read barrier, applying before the local fsync, or segment reuse.

- A stalled disk in the simulation stalls `Apply` too, so no directed scenario put the state ahead of the log. One does now. In a
  scratch copy, 1,500 seeds from 600,000 passed with polls, stalls of the log alone, power losses during them, and a state sync every 2 KiB.
- The harness's power loss drops an overwrite whole, so it never tears a record within a reused segment's old length.
  `TestCrashLeavesLastWrittenOrNextRecord` keeps random parts of unsynced data, covers all of `reuseSegment`, and passed 5,000 cases.
- Not fixed, and found by reading only: a server closes a connection that carries no request for its first 10 s, and `internal/unary`
  pools it for 30 s. That costs one failed attempt and the other idle connections.
