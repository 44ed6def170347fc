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
