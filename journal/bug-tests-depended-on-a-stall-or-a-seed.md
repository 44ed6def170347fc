# Tests that depended on a stall, a random seed or the race detector's timer fault

Found by a model that read the tests and ran them under stress. None had failed in CI, and none hid a defect of the product.

## An update that ended before its first yield

**Symptom.** `TestRefusedSearchIsRepeatedAndOtherErrorsEndTheUpdate` got no error from an update. In a build that added 300 ms at 15% of the
monitor's clock readings, it failed 6 of 6 runs. With 1%, it failed 2 of 10.

**Cause.** The test's error comes from a yield, which follows 128 units of work. An update begins no search after 100 ms, so a stall could end it earlier.

**Fix.** The test checks the first update that yields, and fails if none does. It passed 40 of 40 runs at each of those rates, though not at 30%. It still fails if
the monitor returns a refusal, or ignores another error.

**Failed attempt.** A `synctest` bubble crashed the fourth run in one process, because Pebble keeps channels in global pools.

## Property tests without a seed

The property tests of `internal/registry` and `internal/index/search` drew a new seed in each run. They now default to seed 1, as those of `internal/index` do.
Before that, each passed with random seeds: 3,000 cases in `internal/registry`, and 100,000 in `internal/index/search`.

## Two timers of one bubble at once

**Cause.** The race detector can crash when two timers of a bubble run at once (see [the earlier crash](bug-k33-tests-changed-after-failures.md)).
A bubble runs its timers in turn, except one that has already expired when a goroutine sets or reads it. The client's silence detector sets such timers after a failure.

**Measurement.** A Go runtime with a counter showed 258 overlaps in 28 runs of two tests in `client/silence_internal_test.go`. No run crashed.

**Fix.** The four tests of that file that set such timers use `racedetector.LimitProcessors`. They then had no overlap in 100 runs.

**Still possible.** A few tests of `internal/node/api`, `internal/node/gateway` and `internal/index/remote` set 1 to 6 such timers in a run.

## Two cluster tests that fail only on a starved machine

Neither was changed. Both were measured on four cores.

| Test | Failure | Margin with less load |
|---|---|---|
| `TestCleanContinuesWithoutTwoWholeHosts` | 1 of 1 run beside about 10 other test processes. The fault began 13 s into the 20 s of load. | Alone, under the race detector, the longest gap was 0.64 s, and the limit is about 5 s. |
| `TestPromisesHoldWhenLeaderIsKilled` | 2 of 15 runs, four at a time. The load passed its deadline of 63 s, and the requests that this ended counted as transport errors. The slow phase was not identified. | Two at a time, under the race detector, four loads took 9 to 23 s. |
