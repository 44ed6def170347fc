# Hosts that fail in turn delay CLEAN by over 1 s (partly fixed)

An independent checker, which was a model, measured it: see [independent-check.md](independent-check.md). It has no reproduction script.

**Symptom.** Two leaders that failed in turn cost a lender 1.33 s without `CLEAN`, and three of seven hosts 1.53 s.

**Reproduction.** Idle hosts ran every role on four cores, with one polling Go client for each. The leader's host was paused, and then that of each next leader,
about when it was elected. Every answer in every trial was `CLEAN`, so verdicts were late and never changed. The figures are the longest time between two answers.

| Hosts paused | Before the fix | After it |
|---|---|---|
| Two leaders of five | 1.66 s; over 1.2 s in 4 of 12 trials | 1.15 s; over 1 s in 5 of 16 trials |
| Three leaders of seven | 1.86 s in 8 trials | 1.68 s in 16 trials |
| The leader of five and another host, 0 to 0.8 s apart | 0.95 s in 14 trials | Not run |

**Cause.** Two elections take about 0.9 s, so after 750 ms the working replicas refuse a waiting call with `NO_QUORUM`. A client tries every replica once
in each round. So it then went to the silent ones, even those that it had just found silent, and waited 0.5 s and 0.35 s for them. The election ended meanwhile.

**Fix.** After `NO_QUORUM`, a call probes at once, as it does after a silent replica. It also skips each replica that has sent nothing since a round of probes
in the last 2 s. The Go and TypeScript clients both do this. No timeout changed.

**Cost.** Such a call sends a probe with each attempt. If the only replica that answers is cut off from the others, a call finds a silent one that has recovered up to 2 s later.

**Tests.** `TestCallAfterNoQuorumWaitsForSilentReplicasOnlyOnce`, and "a call after NO_QUORUM waits for silent replicas only once" in TypeScript. Both failed before the fix.

The TypeScript test then failed in one run of seven, by its random first replica. If a round ended on a silent replica, the client began the next one there, and waited 0.35 s more.
It now skips that one too, unless all are silent. The test covers every first replica, in simulated time.

**Open.** Each silent leader costs an election of about 0.43 s, so three in turn cost 1.3 s. Each silent replica that a client has yet to find costs it 0.35 to 0.5 s. Only
shorter timeouts would lower these, and they would misjudge slow links. `TestKnownIssueThreeHostsThatFailInTurnDelayACall` shows the client's part on injected time.
