# With sweep threshold 0, a false claim becomes final if its refuters are late (open)

The project's own workload `refutation-bursts` found it: see [hostile-clients.md](hostile-clients.md). It has no other reproduction.

**Symptom.** On 8 saturated cores, with a window of 5 s and no watcher, 699 of 1,125 false claims became `FINAL`.

**Cause.** Their refutations waited in the load generator until the window had ended. The registry cannot know of a refutation that was not sent.

**Attempts.** In an earlier release, fewer probes in the Go client lowered the count from 982 to 699. With a sweep
threshold above 0, which `bcr init` sets by default, a claim waits for the designated watchers.

**Why no change to a watcher can fix it.** Take two runs at threshold 0. In one, a claim is true and no watcher sends anything. In the other it is false, and its
watchers get no processor time until the window has ended. A replica has no index, so it sees the same messages in both runs and settles both claims alike. Threshold 0 requires
`FINAL` in the first run, so the second is `FINAL` too. No code of the watcher runs in the second run, so none can alter that.

**Why no change to the registry can.** To tell the runs apart, it must wait for a message that says that the claim was checked.

| It could wait for | But |
|---|---|
| Every subscriber of the sweep feed | Anyone can subscribe, so anyone could stop all finalization. A bound on that wait is only a longer window, and a starved watcher loses its connection. |
| Any one subscriber | The claimant can be that subscriber. |
| Named accounts | That is a sweep threshold above 0. |

What the product's watcher can do under overload, it does: it takes the earliest deadline first, drops a queued refutation when the feed announces a winner, and
submits the omission of a claim that became `FINAL` as late evidence, which ends its use as coverage.

**Test.** `TestKnownIssueFalseClaimBecomesFinalBeforeDelayedRefutation`, which is expected to fail. It delays one refutation, and does not saturate
the machine.
