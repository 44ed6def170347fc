# A delay of 200 ms on every replica stopped the challenge clock

docs/replication.md described it. It has no reproduction script.

**Symptom.** Writes still committed, but nothing became final.

**Cause.** A tick counted only if a majority reported it within a fixed 400 ms. A report takes two round trips, so the meter took a slow path for an outage.

**Fix.** The leader measures the steady latency of the reports, and gives each tick a deadline of that plus 300 ms, and at least 400 ms. P2 holds for these reasons:

- A report follows, on the same connection, the refutations that its replica has accepted. So they precede the credit for their time of arrival at any latency.
- The start delay of a window covers the deadline of its own tick, and deadlines never decrease.
- An interruption of over 400 ms still misses a deadline. The steady latency is a minimum over 2.5 s of ticks, so repeated outages cannot raise it.
- When the latency falls, the clock forfeits the difference, and does not catch up.

**Tests.** `TestClockRunsWhileAllReplicasAreDelayed`, `TestDelayedClockStopsWithoutAcceptingQuorum`, `TestRefutationOnDelayedNetworkPrecedesTheCreditForItsArrival`,
`TestSteadyLatencyIsCreditedUpToItsLimitAndDelaysWindows`, `TestClockDoesNotCatchUpWhenLatencyFalls`, and the guard `TestRepeatedOutagesDoNotCountAsSteadyLatency`.

In the simulation, five replicas with a delay of 200, 300 or 400 ms each keep a clock rate of 99% or more. At 500 ms and the default election timeout, the followers refuse
requests with `RECOVERING`, so the clock has to stop.

On real processes, a harness run of 50 s with round trips of 400 ms for 22 s, and of 600 ms for 17 s, had a clock rate of 65% and no violation.

**Cost.** The definition of an accepting quorum in P2 now includes a steady latency of up to 2.5 s, which is below the 3 s of a client's attempt. Above a latency of 100 ms, windows are longer by the excess.
The clock stops for about 5 s after a large rise, and loses each fall of a latency above 100 ms. No format changes.

**Rejected.** A higher fixed bound would count longer outages on every network.
