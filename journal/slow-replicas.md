# Keeping work off a slow replica

## Problem

In a run of the whole book on separate machines, the hosts of two replicas withheld 38 and 49% of their time. The leader limits the log to what they can apply, so the run settled 29,000 claims a second while the other three were
30 to 47% idle. Clients and gateways chose the replica with the fewest calls in flight, and so each of the two still got a tenth of the reads and a fifth of the gateways' seals. Those take about a quarter of a replica's profile.
Their reads took 90 to 170 ms, against 58 on a healthy follower and 39 on the leader.

## Options

| Option | Decision |
|---|---|
| Calls in flight times latency | Not built. A client has only about three batches in flight, so an idle replica would always win. It would also send more to the leader, whose reads are fastest. |
| The gateway times its own batches | Not built. They mostly wait for the leader, whichever replica forwards them. |
| Gateways send seals straight to the leader | Not built. It would save 2.5 kB a claim and one hop, but add the checks of every seal to the leader, which may be the slow one. |
| **Avoid a replica whose reads take over 1.5 times the median, and 10 ms more** | Chosen. At most half of them can be avoided, and under a general overload the median rises too. |

A Go client times its batches of reads, and measures an avoided replica again after a second. A sequential caller has no batch, and stays with its replica. A replica reports to gateways how long its own periodic read barrier takes.

## Result

Five replicas, two gateways and 900 claims a second on four cores of a busy machine, for 12 s. One replica was stopped for 60 ms of every 100. The versions alternated, twice.

| | Before | After |
|---|---|---|
| That replica's share of the verdicts, % | 15; 9 | 2; 1 |
| Seal p50, ms | 107; 46 | 64; 34 |
| Seal p99, ms | 483; 179 | 227; 129 |
| Verdict p99, ms | 261; 90 | 79; 36 |

The client's and the gateway's parts were not timed separately. The gain in capacity on separate machines is not measured.
