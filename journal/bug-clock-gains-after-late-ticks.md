# The challenge clock gained more than 500 ms after late ticks

The project's two checkers found it, on saturated machines: gains of 510 to 752 ms, and now and then a failure of `TestPromisesHoldWhenLeaderIsKilled`.

**Symptom.** Between two linearizable reads, the clock advanced by over 500 ms more than the time with a quorum, against P2. No window was short, because a window's start delay covers all pending credit.

**Reproduction.** Run `test/blackbox` against `bcr dev` for 40 s. Meanwhile pause all replicas four times for 150 to 300 ms, with 1 to 8 ms in between, let them run for 0.7 s, and repeat.
Before the fix, 75 of 864 readings violated the rule. After it, none of 836 did.

**Cause.** Time becomes readable in two steps: the reports on one tick, and the commit of a later tick that carries the credit. Each can take 400 ms without an outage, so a
reading could lack about 800 ms more than usual. Once the delay ended, the leader credited all of it. In a model of the leader, a latency that alternated between 0 and 210 ms was enough.

**Fix.** `gainLimiter` tracks the highest gain that a read could show over any earlier read, and cuts each tick's credit to keep that within 500 ms. The rest is forfeited.
Less credit only lengthens windows, so the start delay is unchanged.

**Test.** `TestClockGainIsLimitedAfterLateReports`, and the guard `TestClockLosesNoTimeWhileItsGainIsBelowTheLimit`.

**Cost.** The clock loses what it would have gained above 500 ms, so windows are longer by that much. No format changes.

**Open.** At a steady latency of over 300 ms, the limit is that latency plus 200 ms. That much credit is always in flight, and commits together if the latency ends at once
(`TestKnownIssueClockGainsTheCreditInFlightWhenASteadyLatencyEnds`). The leader cannot withdraw a proposed tick, so it could only keep at most 500 ms in flight. The clock would then
run at a fifth of its rate at a commit latency of 2.5 s, which largely undoes [the fix for slow networks](bug-k22-network-delay-stops-challenge-clock.md).
