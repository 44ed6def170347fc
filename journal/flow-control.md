# Flow control between the leader and Apply

Runs with real processes shared a 32-core machine and its disk with other work (load average 40 to 100). Each is a single run.

## A stalled disk on the leader

The leader appended 4 MiB ahead of its own applied index. With the simulation's 4 KiB, its stalled disk paused writes for a
median of 350 ms, against the scenario's limit of 100 ms. The scenario had been given 4 MiB to pass, which an independent review
judged less strict: at 20 to 40 MB/s, production paused for 220 to 325 ms too.

| Option | Result |
|---|---|
| Hand over sooner when the window is full | Not built. Log writes on a busy shared disk take up to 470 ms, so a threshold under 100 ms would cause elections at full load |
| Follow the fastest majority, whose backlogs come with their Raft messages (chosen) | No gap in 11 of 11 runs at 4 KiB. The time thresholds for a handover are unchanged |

The scenario has its original limits again. No peak, overload or bulk run below had a term change.

## The clock under overload

The clock ran at 89 to 93% on a quiet machine. A trace of each tick under `overload.json` found no unhealthy replica. Ticks
committed in 48 ms (p90 93 ms), but were applied after 180 ms (p90 400 ms). The uncommitted log alternated between little and
the whole 4 MiB: the leader stopped at a backlog of 512 KiB, and then appended at 85 MB/s until the first commit came back.

`TestClockKeepsPaceWhileApplyIsOverloaded` reproduces that. Its cells are the clock rate, and the share of time in which `Apply`
works on commands, for seed 1. A row that starts with "..." varies the full row above it.

| Option | LAN | 80 ms |
|---|---|---|
| Window in bytes | 3%, 71% | |
| Window of what committed in 133 ms | 100%, 52% | 94%, 43% |
| Window of what was applied in 133 ms | 101%, 61% | 100%, 42% |
| Window of what was applied in 200 ms | 99%, 66% | 98%, 52% |
| ... without the backlog limit | 97%, 75% | 75%, 66% |
| ... 133 ms plus the least commit latency instead | 100%, 63% | 51%, 51% |
| ... the same, with smaller `Apply` batches | 99%, 44% | |
| 200 ms, and apply before the local fsync | 95%, 63% | 84%, 48% |
| ... paced at 1.5 windows a period | 101%, 59% | 100%, 47% |
| ... twice the backlog limit | 100%, 69% | 91%, 59% |
| ... both (chosen) | 100%, 70% | 100%, 60% |
| ... paced, without the backlog limit | 100%, 73% | 100%, 62% |

Adding the round trip to the window was a wrong guess: the clock's 400 ms do not grow with it. The backlog limit stays because
with real processes it kept the median report of a tick at 105 to 157 ms, against 131 to 253 ms. With 80 ms round trips and
30 ms disks, two of four seeds still lose one interval of 0.7 s in 10 s.

Pacing first delayed a burst of 2,000 commands on an idle cluster: 76 to 192 ms, against 69 to 107 ms before. It now ends as soon as
the log has committed, which gives 67 to 111 ms.

| `overload.json`, 30,000 offered | Clock rate | Seal to refutation, p99 |
|---|---|---|
| Before; 8 s, 10 watchers | 65% | 690 ms |
| After; 10 s | 99.2% | 281 ms |
| After; 20 s | 98.7% | 254 ms |

The later runs include changes to admission and the sweep feed. Two saturated 10 s runs of `peak.json`, whose clients retry, gave
97.6% and 94%. In the second, other processes took about one of each replica's four cores.

The cost of the window: once commit plus apply takes over 200 ms, it shrinks toward 512 KiB, and throughput with it.

## Refusals without a quorum

The target is a maximum of 1 s, and runs had shown up to 2.8 s.

| Path | Bound before | Change |
|---|---|---|
| Any `Apply` counted as progress, also that of an old backlog | None | Only a commit counts |
| Behind a slow `Apply`, pending requests were never failed | 5 s | Quorum loss fails them regardless |
| A new leader restarted the timeout of a replica that it could not hear | 1.7 s | The leader's messages say when it last committed and last heard the receiver |
| A body write to a majority, while only the leader is reachable | 2 to 5 s | It fails once those connections are silent |
| The upload, the worker queue and state reads came before the check | None | The check comes before the body is read |
| The timeout itself | 850 ms | 750 ms. A silent leader is replaced in 430 to 460 ms (9 pauses) |

`no_quorum_refusal_latency_ms` is the client's time for attempts that ended in `NO_QUORUM`. It includes time before the outage and
time in the socket of a paused process, and it omits `OUTCOME_UNKNOWN`. `no_quorum_wait_ms` corrects all three.

| Maximum | `no_quorum_refusal_latency_ms` | `no_quorum_wait_ms` |
|---|---|---|
| `quorum-loss.json`, two runs | 887, 711 | 739, 743 |
| `faults.json`, seeds 1 to 8, with CPU priority | 2,713 and 1,990 on paused replicas, otherwise 739 | 745 |
| Seeds 1 to 4 beside a job of higher priority | 4,118 to 8,942 | the same |

The last row is attributed to starved processes, since the same seeds then met the target with priority. The 2.8 s on separate
machines was not repeated. A pause would explain it, but the harness does not know of pauses that come from outside.

## The limits as built

Refutations have their own connection and queue. The leader appends them at once, ahead of ticks. Other commands wait in
the leader's queue, where a refutation can pass them, unless a majority of the voters is within both limits:

| Limit | Value |
|---|---|
| Appended but not applied | What the leader applies in 200 ms (half the election timeout), from 512 KiB to 4 MiB |
| Committed but not applied | 1 MiB |

Followers report their backlog with each Raft message. The fastest majority sets the rate, so a stalled disk pauses no
write, even if it is the leader's. Above 512 KiB of uncommitted log, the leader spreads its appends over time. Where
commit plus apply takes over 200 ms, throughput falls until `--election-timeout` is raised.
