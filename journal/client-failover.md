# Leaving a silent replica

A client noticed a paused replica only by its attempt timeout, so a lender went 3.3 s without a verdict and 4.8 s without a certificate.

| Option | Result |
|---|---|
| A shorter attempt timeout | Not built. It fails large reads, and several silent replicas still cost one timeout each. |
| Hedged requests | Not built. They multiply the load when the cluster is slow. |
| Probe the silent replica, then all others (chosen, ee0f158) | Below. One round finds every silent replica. |

Five idle replicas on separate machines, 15 default Go clients of each kind, one run of each fault at a125dba. Only the replica processes
failed. The figures are the longest time between two answers, in ms.

| Fault | Verdict | Certificate | Follower |
|---|---|---|---|
| The leader and each of the four others paused | 547 to 571 | 567 to 584 | 1,126 to 1,271 |
| Two followers paused | 560 | 574 | 1,245 |
| The leader and a follower killed | 275 | 286 | 281 |
| The leader removed from the membership | 793 | 830 | 905 |
| That replica added again | 40 | 57 | 256 |

Two hosts that paused 280 ms apart cost one lender 1.09 s: the second had answered after the first probe began, so it counted as healthy, and the call waited
for it for another 0.5 s. A replica now counts as healthy only if it answers the round of probes, and the attempt after a silent one probes at once.

Routing by fewest calls in flight would send everything to a replica that fails quickly. A failed replica therefore gets one call every 2 s until it answers.
