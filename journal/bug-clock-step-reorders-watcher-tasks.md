# A backward clock step reordered a watcher's tasks

**Found by.** An independent tester, which was a model, from the code. It was shown by a test, and not on real processes.

**Symptom.** After a backward step of the wall clock, each new delayed task preceded the older ones. While such tasks kept being retried, an older refutation could wait for the size of the step.

**Cause.** The queues were ordered by `UnixNano`, although the delays use the monotonic clock.

**Fix.** The keys are monotonic durations since the coordinator's creation.

**Test.** `TestDelayedTasksKeepTheirOrderAfterABackwardClockStep`.

**Cost.** None.

**Failed attempts.** None.
