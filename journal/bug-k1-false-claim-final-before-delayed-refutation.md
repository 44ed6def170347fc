# With sweep threshold 0, a false claim becomes final if its refuters are late (open)

The project's own workload `refutation-bursts` found it: see [hostile-clients.md](hostile-clients.md). It has no other reproduction.

**Symptom.** On 8 saturated cores, with a window of 5 s and no watcher, 699 of 1,125 false claims became `FINAL`.

**Cause.** Their refutations waited in the load generator until the window had ended. The registry cannot know of a refutation that was not sent.

**Attempts.** In an earlier release, fewer probes in the Go client lowered the count from 982 to 699. Nothing else was attempted. With a sweep
threshold above 0, a claim waits for the designated watchers.

**Test.** `TestKnownIssueFalseClaimBecomesFinalBeforeDelayedRefutation`, which is expected to fail. It delays one refutation, and does not saturate
the machine.
