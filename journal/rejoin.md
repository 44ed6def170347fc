# A rejoin without an election

Over 97% of the slow seals around a leader crash followed its restart. The port accepted connections while the log was read, the fence
deposed the new leader, and the replica took clients while it still had a backlog.

| Option | Result |
|---|---|
| Skip the fence if the leader and half of the voters answer | Not built, because it is unsafe: a forgotten vote for an unheard candidate can elect it without entries that this replica acknowledges later. |
| Incarnation numbers in votes | Not built. It changes how Raft counts votes. |
| Skip the fence if every other voter answers (chosen, a125dba) | No candidate can be unheard. Otherwise the fence remains. |

The fence had a second job: its term made a seal stale if that seal counted a body on the lost disk. A `Rejoin` entry now does that, by
giving the membership a new index.

One run on five machines of 8 cores, from an empty state, with 15,000 claims a second offered and the leader down for 10 s: there was one
election, and the longest write gap was 288 ms. The replica copied the log for 4 s without applying, then applied 26,000 to 40,000 entries a
second, and served again after 15 s. The changes were not measured separately.

That run says nothing about seal latency. We put 300 watchers on two machines, which saturated, and the sweep throttle refused seals from the
first second: 13,700 settled a second, and the seal p99 was 21 s. At the measured apply rate, a replica would barely catch up at 30,000 claims a second.

In that run the new leader had sent 2.1 GB of bodies and 0.65 GB of log after 45 s, of which it led for 15. Why a mostly idle follower once
fell seconds behind remains unexplained. Such a replica now refuses clients.

## With a voter down

The fence remained whenever a voter was silent. A follower that restarted in a loop then cost an election every 3 s, and each election costs the clock about 0.4 s.

The danger is one history. Silent voter D is a candidate in term T+1, and has the vote that the restarted replica R has forgotten. R acknowledges an entry in T, which commits on the leader, R and one more.
The last voter, which lacks that entry, then gets D's request, and D is elected without the entry.

| Option | Result |
|---|---|
| Keep the fence, and let a new leader credit sooner | Not built. By estimate it still loses 150 ms of every 3 s, which is just the 5% allowed, and it interrupts writes. |
| The witnesses give no vote at all in T+1 | Not built. The next real election and every handover would fail once. |
| They give no vote in T+1 to the silent voters (chosen) | No election. A handover to such a voter first takes a new term, or it would cost 225 to 275 ms. |

The promise needs no disk: a voter that restarts either fences, or adopts it from the leader. The protocol's wire version rose, because an earlier replica would echo the request without keeping it.

| Restart every 1.5 s, with one replica down | Before | After |
|---|---|---|
| Simulation, one zone; three zones: clock rate | 88%; 76% | Over 95%, and no election |
| `restart-loop`, three runs each: clock rate after 3 s | 87%, 86%, 87% | 99 to 100% |
| The same: new terms | 14, 14, 14 | 0, 0, 0 |

With the check of the promise removed, `TestForgottenVoteElectsNoCandidateThatLacksALaterWrite` elects D in every seed. Its first version passed with that bug, because D's campaign timed out
during its pause; the test now stops D's clock too. No test fails without the adoption from the leader. A restarted voter copies the leader's log, which nearly always makes it refuse D anyway.
