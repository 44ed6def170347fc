# The rate of the log: between zones, at high rates, and with a slower replica

## Problem

On separate machines, three zones 80 ms apart had a seal p99 of 14.7 s at 11,000 claims a second. A prototype with a fast apply stopped at 58,000 a second.
At the highest load, a follower stayed `RECOVERING` in five runs of five.

The simulation reproduces the rates and the follower, with production's limits and rates divided by 16. `throughput_test.go` now divides them by 64, to be quick. Four causes showed:

- At most 1 MiB could be committed and unapplied, which is 45 ms at 16,000 claims a second. A slow fsync or a long link commits in larger bursts than that, so the leader kept stopping while `Apply` idled.
- The window was 200 ms of log, including the time in transit.
- A batch had at most 256 KiB, every 3 ms, and the window at most 4 MiB. The lag at which a replica leaves service was 8 MiB, or 0.1 s at 58,000 a second.
- The fastest majority sets the rate, so a replica that is 5% slower falls behind for as long as the load lasts.

## Each change by itself

Replicas apply 16,000 claims a second and fsync in 30 ms, except in the fourth column: 200,000 and 10 ms. The cells are claims a second unless they are a p99. The simulation is deterministic, and these are seed 1.

| Change | One zone, overloaded | Three zones, overloaded | Three zones at 70%, p99 | Fast apply, 150,000 offered | Three zones at 70%, p99 from 2 s after a leader's crash |
|---|---|---|---|---|---|
| None | 11,178 | 11,462 | 1,144 ms | 42,220 | 1,193 ms |
| Committed backlog of 100 ms | 14,819 | 12,544 | 662 ms | 42,220 | 479 ms |
| Batches of 1/16 of the window, and a window of up to 32 MiB | 12,171 | 11,434 | 816 ms | 108,364 | 1,258 ms |
| Pacing gain of 1.2, not 1.5, while `Apply` is the limit | 12,373 | 12,373 | 736 ms | 42,220 | 1,316 ms |
| The window grows with the clock's steady latency | 11,178 | 11,169 | 1,254 ms | 42,220 | 1,195 ms |
| A new leader's window starts at the last one's rate | 11,178 | 11,462 | 1,144 ms | 42,220 | 1,017 ms |
| All (chosen) | 15,460 | 14,094 | 246 ms | 142,036 | 461 ms |

Three zones thus reach 91% of one, and 88 to 89% when divided by 64. The longer window gains nothing by itself, since the backlog limit stops the leader first.

| Rejected, with the other changes | Three zones, overloaded | Clock |
|---|---|---|
| The window grows by a pinged round trip, and the backlog limit with it | 14,225 | 92 to 94% |
| The same, with the lower gain | 14,837 | 95 to 96% |
| The same, with a gain of 1.25 at all times | 14,826 | 97%, but a cold start took over 6 s to reach 70% |
| The pinged round trip, with the backlog of 100 ms | 14,004 | 100%, but `TestClockKeepsPaceWhileApplyIsOverloaded` fails |

That test showed the wrong guess. For the first 2.5 s of a term, a tick's deadline is 400 ms whatever the round trip, so the window may grow only when that deadline has. This also needs no ping.

The cost is that up to 100 ms of committed work may precede a refutation, against 45 ms at 16,000 claims a second. A ready replica may be 750 ms behind, against 350 ms.

## Slack

| Option | Result |
|---|---|
| Wait for every follower that answers | Not built. One slow replica sets the rate, and one that stalls stops the writes. |
| Leave the majority idle for a quarter of the time | Not built. The queued work hides a short pause, and a long one empties the window. |
| Compare the replicas' busy time in `Apply` | Not built. It misses a slow link or disk, and says nothing once `Apply` is not the limit. |
| Limit the rate to a share of the lagging replica's own, if that is two thirds of the peak (chosen) | Below |

| One follower's capacity, with 125% or more offered | Before | After |
|---|---|---|
| 85% | 15,104 a second; out of service | 12,905; ready throughout |
| 50% | 15,076; out of service | 15,419; out of service |
| 100%, killed for 1 s (or for 2 s) | Not ready 10 s after its start | Ready after 5.8 or 9.1 s |

The peak is needed because the load may grow slowly past a slow replica's capacity, which then looks like the cluster's. The first version measured bytes from Raft's match index. That misses a restarted replica,
which gets no appends while its backlog is large. It also delayed writes by 119 ms for a slow replica of an idle cluster, so it now needs a peak of over 2 MiB a second.

## The unready remote replicas

With only a delay, every replica stayed ready. They left service once each connection between zones had a limit, as a TCP window gives it: the leader needs one of three remote replicas, so the fastest connection sets the rate.
With limits of 10,000, 9,000 and 9,000 claims a second, and 11,000 offered, slack keeps all of them ready at about 8,900. The test now uses 8,500, and fails without slack. That scenario then showed two more faults:

| Change | Clock rate |
|---|---|
| Slack alone | 77% |
| Heartbeats carry the commit index while the window is in use. It had waited behind the queued appends, so a tick crossed that queue twice. | 90%, with one election |
| A busy leader's credit counts up to a longer start delay. Its own window had made it look 190 ms away. | 94 to 99% in four seeds |

All of these figures are from the simulation. The numbers of the runs with real processes were lost.

## What stands in the way

A replica must apply what it missed. In a run of the whole book, one was down for 18 s, replayed 2 s and copied for 4 s, at 10,300 claims a second. At its 13,000 a second, that takes 19 s even if nothing is admitted.
A return within 10 s then needs an `Apply` of over three times the load, or a snapshot in place of the log. A replica also applies nothing while it copies the log.

The cause of the two unready remote replicas is inferred. This machine's kernel has no `netem`, and the harness's delay has no TCP window, so confirming it needs separate machines.

## Slow replicas whose speed varies

In a run of the whole book at 82cd6bb5, the hosts of two replicas withheld 38 and 49%. Their apply was 75 to 100% busy, against 25 to 35% on the others. From the eighth second on, commands waited for slack or for the window nearly all of the time.
Both replicas left service for up to 5.8 s, again and again, and the run sealed 29,000 claims a second.

I modelled that with 16,000 closed-loop borrowers, who reach 43,000 claims a second, and followers whose speed is redrawn every 0.7 s from 60 to 140% of a mean. It showed two faults:

- One interval decided whether a replica was slow, so near the threshold the cluster was throttled and lost the replica all the same.
- Two slow replicas were both given up. One further failure then stops all writes until one has applied its backlog.

A replica's rate is now a moving average. It counts as slow below 55% of the peak, and as healthy again at 75%. While so many lag that no voter is spare, the fastest of them replaces the peak, down to a quarter of it.
With three voters that never applies, since the spare one would be the slowest.

| Slow followers | Their mean speed, thousand claims a second | Before: rate; longest outage in 40 s | After |
|---|---|---|---|
| One | 18 | 43.1; 40 s | 43.1; 40 |
| | 27 | 33.0; 33 | 36.9; 23 |
| | 33 | 31.8; 5.6 | 32.8; 0 |
| | 38 | 36.1; 2.5 | 36.8; 0 |
| Two | 18 | 42.6; 40 | **16.2**; 4.7 |
| | 27 | 28.2; 34 | 23.6; 3.9 |
| | 33 | 30.1; 0 | 30.3; 1.5 |
| | 40 | 35.7; 3.8 | 34.6; 0 |

The spare voter is a real cost: two replicas at 40% of the load set the rate. I chose it because a rate at which one failure stops the writes is no capacity.
The second row, at the threshold, is still throttled for part of the time in vain. The lower threshold also gave slack to a follower in a crash loop, and failed `TestCrashLoopBarelyInterruptsWrites`, so a restart now ends the measurement of a rate.

I expected that appending at 90 or 97% of a lagging replica's rate, in place of 80%, would raise the mean. With one follower of 44,000 it gave 40.2 and 40.4 against 39.4, and with two 38.4 and 38.1 against 38.7, so it stays.
