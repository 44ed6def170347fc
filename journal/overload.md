# Overload, and bulk reads beside claims

## Problem

At three times the capacity, a05afb7 kept 49 to 67% of its goodput and 33 to 57% of its clock, and a seal took up to 53 s, because a refused claim waited behind newer ones.
A lender who certified 2M verdicts beside 70% of the capacity raised the seals' p99 from 0.1 s to 17 to 26 s. Both figures precede packs and the new apply.

## Oldest first

| Option | Result |
|---|---|
| An age below which a server refuses every claim from its headers | Not built. One flooding host would raise it for all, and a client without the header would starve. |
| One queue by age for all hosts | Not built: a false age would displace other hosts. |
| **Turns by host, and each host's queue by age** | Chosen. A false age reorders only its own host. The queue is short enough to fill before the memory does, and drops its youngest with a time to retry. |
| **A window in the Go client** | Chosen, in place of 256 slots for resends, which newer claims bypassed. A refusal narrows it by one, eight seals widen it by one, and claims wait in it oldest first. |

Hosts within their guaranteed share still skip the queue, so claims from thousands of hosts are refused for memory in no order. So are large claims that fill the memory.

`TestClaimsAboveCapacityAreSealedOldestFirstWithFewRefusals` offers three times the capacity of a server that ignores ages. With a step of 16 seals:

| A refused claim | Goodput | Longest time for which newer claims overtook one |
|---|---|---|
| Backs off, and then takes its turn | 85% | 6.8 s |
| Takes its turn without that backoff, but then sleeps between rounds of failover | 95% | 3.7 to 5.4 s |
| **Takes its turn last, and is sent at once** | 98% | 0.3 to 0.5 s |

A claim's turn comes when another ends, which makes room at the server. I twice put a sleep after that moment, and a newer claim took the room.

## Results

Three replicas of 4 cores on a quiet machine, 3 watchers, the standard mix on the `small` chain, and 5 s of load. The capacity is that of 2,048 borrowers in the same run. Three alternating runs, none with a violation.

| Three times the capacity, without retries | 4e671150 | 198de90d |
|---|---|---|
| Capacity, claims a second | 18,009, 19,190, 22,271 | 22,338, 20,911, 22,144 |
| What the generator managed to send, over the capacity | 1.3, 1.1, 1.1 | 2.2, 2.4, 2.4 |
| Goodput, % | 118, 105, 105 | 93, 92, 96 |
| Clock, % | 98, 99, 99 | 97, 98, 99 |
| Slowest seal, s | 7.2, 9.4, 9.4 | 2.3, 2.1, 1.9 |
| Verdict p99, ms | 190, 232, 209 | 255, 212, 260 |

**The two did not get the same load.** The old replicas kept the generator's 10,000 calls waiting, so it fell seconds behind, and they were hardly overloaded. The new ones refuse the excess at once.
So the old collapse did not recur, but these runs cannot say whether it would, and three times the capacity was not reached. I did not time a recovery, but no seal was outstanding for over 2.3 s.

## Bulk reads

Bulk reads shared the claims' workers, in turns by host and connection. Each signer is a host of its own, and its turns are long. They now get a quarter of those workers while the registry is busy.

| 20 certifiers beside 70% of the capacity | 4e671150 | 198de90d |
|---|---|---|
| Seal p99 with them, over that without | 1.49, 1.09, 1.47 | 1.08, 1.26, 0.98 |
| Thousand verdicts certified a second | 453, 388, 352 | 303, 249, 290 |

The target of three times was already met without this change, by the new data path. It costs a busy registry a quarter of its certification rate. I kept it because it bounds what any number of lenders can take.

A strict priority would starve lenders during an overload. A limit that follows the Go scheduler's latency would need no threshold, but reacts to other processes too. Neither was built.

## Three times the capacity, and the recovery

**Question.** Do the targets hold at a full three times, and how soon do they recover? The generator needs more cores than the replicas, so this takes one machine of 32 cores with replicas of 2.
