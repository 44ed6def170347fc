# Replacing a slow leader

The rule in [leader-credit.md](leader-credit.md) has since replaced this one.

With 200 ms of delay on the leader alone, a tick's report took over 400 ms and the challenge clock stood still. Raft saw nothing:
heartbeats still arrived at their usual rate. With the leader's link at 20 Mbit/s, a handover came by chance after 18 s.

| Option | Result |
|---|---|
| Resign when the clock stands still | Not built. It rotates leadership for as long as all replicas are slow or overloaded. |
| Followers ping each other all the time | Not built. It adds to an idle replica's four messages a tick, and small pings do not see bandwidth. |
| Compare small pings on demand | Not built. Only the leader has a queue, so with all links saturated every follower looks faster. |
| Raft's own handover | Not built. The successor must first receive the whole log over the slow link, within 500 ms. |
| One follower sends as many bytes as the leader has in flight, and campaigns if it needs half the time (chosen) | Below |

The scenarios in `slow_leader_test.go` run with 3, 5 and 7 voters. All of those with a slow leader failed before the change.
One for the opposite case failed too, which we had not expected: with 300 ms on every replica, each new leader stepped down at its first
quorum check, 500 ms after its election and 100 ms before the first reply. That check now starts one round trip later.

`slow-leader.json`, one run each on a machine with a load average of 80:

| | Clock rate | Terms | Detection p50 | Slowest |
|---|---|---|---|---|
| v0.2.0 | 38% | 0 | 406 ms | 811 ms |
| After | 93% | 4, for 3 slow leaders | 9 ms | 516 ms |

On five replicas with a virtual machine of 8 cores each, 30 watchers and claims of up to 300 members, one run each:

| Fault | New leader after | Slowest refutation |
|---|---|---|
| The leader's link at 20 Mbit/s, three times, at 4,000 claims a second | Under 2 s each | 779 ms |
| 200 ms, then 300 ms on the leader, then 200 ms on all for 20 s, at 1,000 claims a second | 2 s or less; no election while all were slow | 1,764 ms |
| None, with 21,000 claims a second offered for over 4 minutes | No election | Not measured |

In two of those five handovers the chosen follower lost the vote, and an ordinary election followed.

Not measured: over a wide-area link, TCP slow start lengthens the follower's trial, so a saturated leader may need several offers.
