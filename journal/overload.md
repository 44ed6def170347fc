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

The workload `surge` offers 36,000 claims a second for 15 s and then 6,000, beside 12,000 verdicts a second, without retries. I ran it with three replicas, 3 watchers, the `small` chain and a window of 5 s.
The capacity of 2,048 borrowers was 11,969, 9,840, 10,055 and 12,683 in four runs of the later build, because the machine's speed varied. These are all runs of `surge`, in order.

| Run | Build | Sent a second | Sealed a second | Clock, % | Verdict p99, ms | Recovery, s |
|---|---|---|---|---|---|---|
| 1 | Later | 30,161 | 7,976 | 96.3 | 633 | 5.2 |
| 2 | Later | 35,928 | 10,445 | 95.8 | 431 | 0.9 |
| 3 | f61418b3 | 35,756 | 11,818 | 98.2 | 382 | 0.7 |
| 4 | Later | 32,100 | 8,499 | 96.6 | 503 | 3.5 |
| 5 | f61418b3 | 16,763 | 6,176 | 82.3 | 1,764 | 13.8 |
| 6 | Later | 33,084 | 9,150 | 97.5 | 798 | 2.7 |
| 7 | f61418b3 | 34,459 | 9,783 | 99.8 | 434 | 1.8 |
| 8 | Later | 36,000 | 10,938 | 98.2 | 423 | 1.4 |
| 9 | f61418b3 | 36,000 | 12,416 | 99.6 | 343 | 1.5 |
| 10 | f61418b3 | 35,998 | 11,567 | 98.5 | 380 | 1.1 |
| 11 | Later | 35,967 | 13,040 | 98.8 | 325 | 1.2 |

None had a violation. The later build is 9acc31c9, or a near predecessor in runs 1 and 2. Run 5 had two elections, whose cause I did not find. The builds do not differ by more than the machine did.

Runs 4, 6 and 8 directly followed a measurement of the capacity. They were offered 3.3, 3.3 and 2.8 times that, and their goodput was **86, 91 and 86%**, against a target of 90.
The clock meets its 95%, and the recovery its 5 s in five runs of six. A recovery of over 1.5 s is mostly the generator's own backlog, since it could not send on time.
**The verdict p99 misses its 250 ms.** It is already 125 to 173 ms at the capacity, and both cores are saturated: only verification has a bounded number of workers, while receiving and refusing claims
competes with the log and the reads in Go's run queue. That cause is inferred from the profiles. The earlier replicas of 4 cores had 212 to 260 ms.

In one run with retries, the client's window kept what it sent near the capacity. All 390,000 claims were sealed, at 10,548 a second during a surge of 5 s, and the slowest took 21 s. I did not measure their order there.

## The reads of an election

In [run C](catch-up.md#the-return-at-40000-claims-a-second-and-more) the whole book fell from 35,000 to 12,000 claims a second for as long as the leader was down, although nothing throttled it at first.
Each survivor was refusing up to 50,000 plans, omission checks and verdicts a second, and its kernel time had doubled.

At 100,000 reads a second, an election of half a second queues more than the 4 times 6,000 that the class held. A refused read tried every replica at once, and then again after 20 to 200 ms.
Those attempts took the processors from the admitted reads, which kept the class full.

| Change | Reason |
|---|---|
| A read backs off for 80 to 640 ms from its second refusal on | Claims already did. A refutation still does not. |
| A multiplexed verdict, plan or omission check is charged 4 KiB, not 16 | A waiting read costs no CPU time, and these share their goroutine. The charge no longer covers a response of 16 KiB, which counts against the multiplexed request. |

With both, no verdict was refused in run D, and the survivors sealed 22,000 claims a second at first, and then 15,000. They were still saturated, now by useful work. I did not measure the two changes separately.

## A queue longer than its timeout

In the simulation, a leader that throttled to a quarter of the offered load committed every write after its origin had given up at 5 s, and answered none for over 5 s. The limit on pending writes was in bytes, which is
a short time only at the full rate. In run C the leader's queue reached 33 MB at 6 MB a second.

Once a write has waited for 500 ms, a replica now admits only 2.5 s of writes at its own recent rate. With the rate of the last 3 s, and that as the limit, it remembered the time before the throttle, and answered 1,532 claims a second
of about 4,000. With the last second it answers 3,616, at a p99 of 2.7 s. Such a refusal follows the verification and the pack, so it wastes them, as the timeout did.

## The order of priority

Checkpoints, conflicts and series claims waited in that same queue, although every current verdict needs them. They now take the queue of refutations while it holds under 256 KiB at their replica. Anyone can send a series claim,
so without that bound they could delay refutations. In the simulation one commits within 200 ms beside a full queue.

| Resource | Order |
|---|---|
| The log | Refutations, watermarks and those three; ticks; claims |
| Processors | Separate workers for refutations and reads; claims; bulk reads. The proven set waits while the replica is far behind. |
| The packs' disk and link | Series; claims; the leader's spare copy; fetches, which also wait for the log |

## Where a verdict waits

**Problem.** At 82cd6bb5, on a quiet machine of 32 cores, three replicas of 2 cores had capacities of 10,549, 10,098 and 10,564 claims a second. Offered three times that for 15 s, they kept 95, 103 and 98% of it, and 98.5 to 99.3% of the clock,
and recovered in 1.0 to 1.2 s. The verdict p99 was 385, 301 and 327 ms, against 250. After other changes, the generator could no longer even send that load: the replicas read its requests late instead of refusing them, and one recovery took 5.6 s.

I timed each stage of a verdict in the replica (aa2668cb). Of a median of 86 ms there, 75 were the read barrier, and 69 of those its round trip to the leader, between processes on one machine. The evaluation with its worker took under 1 ms.
So each of the round's messages waits in a run queue. I infer the reason from the runtime's design and from the variants below: a verification that releases its worker wakes the next one, which inherits its processor and its time slice, and a busy runtime polls the network only every 10 ms.

These are all runs, with a surge of 7 s. In the first series the capacity was 10,895, and 36,000 were offered.

| Variant | Sent a second | Sealed | Verdict p99, ms | Recovery, s |
|---|---|---|---|---|
| None | 20,881; 29,417 | 8,921; 12,049 | 458; 236 | 5.6; 2.3 |
| 16 times the workers for reads | 31,148 | 12,593 | 213 | 2.1 |
| Three times `GOMAXPROCS`, so that the kernel preempts | 36,000; 35,999 | 7,999; 8,870 | 103; 82 | 1.3; 1.2 |
| The same, with those workers | 35,996 | 8,500 | 74 | 1.2 |
| A verification yields at its start and every 0.5 ms | 35,755 | 9,239 | 96 | 1.2 |
| The same, with those workers | 36,000 | 9,680 | 122 | 1.2 |
| A quarter of the slots and of their memory | 36,000 | 10,867 | 130 | 1.0 |

In the second series 33,000 were offered, and **the host withheld up to a quarter of the processor time**. The capacities were 5,630 in the first group, 7,285 in the second and 8,198 in the third, so that was 4 to 6 times the capacity.

| Variant, in groups 1; 2; 3 | Sealed a second | Verdict p99, ms | Recovery, s |
|---|---|---|---|
| None, in group 1 and on the quiet machine afterwards | 7,531; 11,639 | 361; 266 | 5.1; 2.6 |
| A verification yields at its start and every 2 ms | 3,246; 5,362; 5,735 | 587; 172; 162 | 1.5; 1.5; 1.4 |
| **It yields every 2 ms** (chosen) | 4,934; 6,333; 9,406 | 301; 179; 121 | 2.1; 1.4; 1.5 |

The chosen variant kept 88, 87 and 115% of its group's capacity, and 98.0 to 99.6% of the clock. The machine's speed changed within the groups, so those shares are rough, and [a run on a quiet machine](#three-times-the-capacity-on-a-quiet-machine) followed.
It seals less than no variant does, because that one refuses few claims: its senders stall instead, and their seals take 1.4 to 3.6 s at the median. I infer that refusing the excess costs about an eighth of the goodput.

Fewer slots were best in their one run, but [three zones](wide-area.md#on-a-quiet-machine) need more than today's. So the limit would have to follow the replica's load. That was not built.

**Oldest first.** The report of a surge now gives the time for which a claim still waited after a newer one was sealed. Before the yield, with retries, all 258,000 claims were sealed. The slowest took 11.9 s, and that time was 199 ms at the median, 652 ms at p99,
and at most 2.1 s. With the yield and without retries, its p99 was 0.6 to 1.1 s.

## Three times the capacity on a quiet machine

On 32 cores, 82cd6bb5 and 75b89b83 ran alternately, each with its own harness: three replicas of 2 cores, 3 watchers, the `small` chain, a window of 5 s and 300 audited claims.
Each run first measured the capacity with `overload` for 8 s: 2,048 borrowers, retries, and one verdict for each claim. Then `surge` ran with `--rate` at half of that, without retries.
The generator sent at least 98.9% of the offered load. No surge had a violation, an election or a failed verdict. These are all runs.

| | Target | 82cd6bb5 | 75b89b83 |
|---|---|---|---|
| Capacity, claims a second | | 9,933; 12,304; 12,193 | 11,204; 10,688; 10,766 |
| Sealed a second in the surge | | 10,323; 10,678; 10,503 | 11,301; 11,218; 10,436 |
| Goodput, % | 90 | 104; **87**; **86** | 101; 105; 97 |
| Clock, % | 95 | 99.0; 97.9; 99.9 | 99.6; 99.9; 100.2 |
| Recovery, s | 5 | 1.1; 1.0; 1.3 | 0.9; 1.2; 1.2 |
| Verdict p99, ms | 250 | **386**; **305**; **338** | 125; 127; 120 |
| Verdict p99 at the capacity, ms | | 176; 124; 128 | 82; 77; 75 |
| Slowest seal, s | | 2.4; 2.1; 1.6 | 1.3; 1.2; 1.3 |
| Time for which newer claims overtook one: p99, ms | | Not reported | 424; 531; 491 |
| Its maximum, ms | | Not reported | 996; 790; 833 |

The later build meets the four numeric targets in every run. Its order is oldest first to within a second. That counts only sealed claims, and the order with retries was not measured again.

**Part of the better goodput is a smaller denominator.** The median capacity is 12% lower, although inside the old range, while the median rate in the surge is 7% higher.
Against the old median capacity, the later build would have 93, 92 and 86%. Three runs cannot say whether the yield costs capacity, and the builds differ in more than the yield.
