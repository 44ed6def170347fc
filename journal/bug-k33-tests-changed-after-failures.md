# Tests that were changed after a failure, and tests that failed only sometimes

Found by a model's review of the history (K33). None of the earlier changes hid a defect of the product. The search for their causes found two other
faults: a crash of the race detector, and a client that waited too long.

## The earlier changes

| Change | Experiment | Cause |
|---|---|---|
| Coalescing tests without the admission gate (47cbe2d) | The earlier test, stopped for 0.8 s at a time, failed 4 of 30 runs. The errors were dial timeouts, and the gate's end of a queued request. Without stops it passed 8 of 8. | The test. It allows one attempt, and a client resends after those errors. |
| The quota test runs alone, and waits up to 5 minutes (3a910a5) | It passed in 36 s under the race detector on four busy cores. | The test. The quota has 10,000 transfers and regains 100 a second, so the time to exhaust it depends on the machine. It still needs about 135 transfers a second. |
| Watcher tests on one processor (3a910a5) | 16 goroutines that wait for `time.NewTimer(0)` in a `synctest` bubble, with only the standard library, crashed 10 of 10 runs on four processors, and 0 of 10 on one. | Go 1.26.8: all timers of a bubble share one race context ([issue 78156](https://go.dev/issue/78156)). |
| Resends in `TestSeriesLifecycle` (397c251) | The earlier test, with one replica at a time stopped for 4 s, failed 1 of 12 runs with `OUTCOME_UNKNOWN`. | The test. After an unanswered attempt, that is the right answer. |
| `-p 8 -timeout 30m` (bf72d5d) | On four busy cores under the race detector, neither `client` nor `internal/watcher` finished in 200 s. Both dumps show a running test. | The machine. These flags change no assertion. |
| Two upload tests failed if the disk stalled | They pass under the race detector on the same cores. | The test. Since b3caa5d, both run on injected time and memory disks with the same assertions, so no stall reaches them. |

## The race detector crashed the in-memory clusters

**Symptom.** One of about 64 runs of those tests under the race detector ended with `SIGSEGV` in the runtime, in a replica's event loop.

**Cause.** Most probably the same fault of Go: five replicas' timers fire at the same injected instant.

**Fix.** Those tests also run on one processor under the race detector (`racedetector.LimitProcessors`). Without it they still use all.

**Still possible.** The other packages' bubbles have no such limit. `internal/node/api`, `internal/node/sealing`, `internal/rpc/admission` and
`internal/rpc/httpserver` ran 70, 67, 4 and 5 times without a crash, and those of eleven further packages 12 to 85 times each.

## A client retried misconfigured URLs until its timeout

**Symptom.** `TestCallEndsAfterOneRoundOnlyIfEveryURLIsMisconfigured` once retried for its whole minute on a busy machine.

**Cause.** One failure of another kind, such as a slow handshake, made a call ignore all later misconfigurations.

**Fix.** The latest attempt at each URL decides, as in a stream (`TestCallEndsOnceEveryURLIsMisconfiguredAfterATransientFailure`).
The cost: a call through a sole proxy that answers 502 and then 404 now ends at the 404, as one that begins with a 404 always did.

## Two simulations that depended on their seed

Both tests were wrong. Their replacements pass with 200 of 200 seeds.

| Test | Seeds that failed | Cause | Replacement | It fails with |
|---|---|---|---|---|
| `TestEmptyDisksDoNotWitnessForEachOther` | 33 of 40 | It expected two snapshots. If a replica that was empty wins the election, its log begins after its snapshot, so the two that missed the write need one too. | The exact count of each replica, given the leader, for four seeds | One witness fewer |
| `TestClockKeepsPaceWhileApplyIsOverloaded` | 1 of 40 | A tick took 405 ms before the leader had measured the steady latency. The clock must not count that time, and lost 0.7 s. | The same 95% over 10 s, after the 2.5 s of that measurement, in which it may lose 1 s | A window in bytes: 81% |

## Ports

`TestRestoredReplicaServesOnlyTheRestoredData` failed once because another test had taken the ports of its stopped cluster. The tests that restart a cluster now wait for its ports.

## A restarted `bcr dev` whose ports were taken

`TestDevIsReadyOnlyOnceItsSourceHasAnIndex` failed once, because another package's cluster took its block of ports between two starts. `startDev` now waits for the block, as
`devnet.StartWhenPortsAreFree` does. Any other exit still fails the test.
