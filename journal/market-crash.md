# Refutations in a market crash

## Problem

With 60% false claims, 300 watchers refuted 700 to 880 a second, against a target of 10,000. `workloads/market-crash.json` shows why:

- A refutation was three HTTP requests. A burst opened a connection for each, and dialing was 21% of a watcher process.
- Once refutations take over 150 ms, the three designated watchers and 300 backups join the two assigned ones, which slows them further.
- Each backup made a task, two heap entries and a hash for every false claim. That was 40% of its process once the requests were batched.
- The sweep's throttle then refuses claims, but only after their verification. That took the processors which the refutations needed.

## Changes

| Change | By itself |
|---|---|
| Concurrent refutations share `Multiplex` and `BatchProveEvents`; `GetClaim` can omit the filter; a backup that loses pauses for up to 600 ms | With one replica on five busy cores, 9,201 refutations in place of 4,535, and a clock at 100% in place of 82% (one run each) |
| A backup holds the false claims of 32 sequences as one task, and keeps refutations in a bitmap | The coordinator fell from 40% to 11% of a watcher process |
| Together | The second row below |
| A verifier repeats the throttle's refusal for its retry time; from 1,500 refutations a second one replica assigns each claim, not two | Only together, in the last row below: the gateways' CPU time fell from 88 to 60 s. The second part changed no count with a relay, and was not measured without one. |

`Multiplex` has its own memory budget, which claims can fill while the challenge clock runs. So a batch that is refused as overloaded is resent as single refutations, and P2 is unchanged.
A dedicated batch method in the refutations' class would avoid that rule, but would repeat the client's timeouts and failover for each element. It was not built.

## Results

Everything on one quiet machine of 32 cores: five replicas, the `medium` chain, 300 watchers, and 16,700 claims a second offered for 12 s with a retry timeout of 1 s. Three alternating runs, none with a violation.

| | Refuted a second | Sealed a second | Sent for each refutation | Median; slowest, s | Clock, % |
|---|---|---|---|---|---|
| 6e8bc47b | 1,360, 1,730, 1,960 | 2,274, 2,878, 3,260 | | 0.5 to 0.7; 2.9, 2.2, 2.5 | 60, 78, 79 |
| 8b529047 | 3,400, 3,330, 3,420 | 5,632, 5,524, 5,681 | 2.1, 2.2, 1.9 | 0.7 to 0.9; 2.7, 2.7, 3.9 | 75, 95, 89 |
| The same with two gateways that relay the feed | 4,170, 4,260, 3,820 | 6,954, 7,076, 6,369 | 1.5, 1.5, 1.5 | 0.7 to 0.8; 2.7, 2.9, 2.5 | 98, 99, 100 |
| 198de90d, with those gateways, on another such machine | 3,820, 4,450, 4,370 | 6,388, 7,424, 7,289 | 1.5, 1.5, 1.4 | 0.5 to 0.8; 1.6, 2.1, 2.1 | 100, 99, 100 |

**10,000 a second is missed, and so is 2 s in two runs of three.** The machine was saturated in every run. In the second row the replicas took 55% of its time, the watchers 28% and the source 9%. Replicas refused 1.8 attempts for each seal, after verifying them.
In the last row a claim cost 3.7 ms in all: 1.3 in the replicas, 1.2 in the watchers, 0.6 in the gateways, 0.4 in the generator and 0.3 in the source. At that cost the target needs 60 cores. It has not run on separate machines.

## A claim with several omissions

A refutation stores one event. Every watcher whose count showed more read the claim and submitted the others, 609 requests in all, because none learned what was stored.

| Option | Result |
|---|---|
| The feed counts the evidence, and the first watcher submits every omission | Not built. Three liquidations would be two further writes, or 20,000 a second in a crash, against a quota of 100 for each host. |
| Only a sample of the watchers submits | Not built: one correct watcher must suffice. |
| **The feed names each stored position** | Chosen. A watcher sees in its own index that each term's latest event is stored, and sends nothing. |

The feed has no members, so that check works only for an empty claim, and only if no block has a further omission. In the other cases the first watcher also submits the rest, if those are at most four,
and the others see that the number stored equals their surplus. `TestClaimWithSeveralOmissionsCausesFewRequestsOf300Watchers` counts 6 to 8 requests, with one assigned watcher and local indexes.
A claim with members and over four redundant omissions still costs each watcher one read.

## Wrong guesses

- I first read each refutation's position from its settlement. Decoding those proofs was 10% of a replica, in pages for watchers that had reconnected. The feed's record now has the position.
- I meant to scale the backups' delay by the observed latency of refutations. On paper it runs away when the assigned watchers are dead, because the latency then is that delay. The pause uses only a watcher's own losses.
- Five cores could not show the rate: five replicas and 300 watchers use four of them at 1,000 true claims a second.

## Where a refutation's time goes

The same load with two relaying gateways, on a quiet machine of 32 cores without AVX-512. The runs alternated, and none had a violation. Rates are over the 12 s of load.

| | Refuted a second | Sealed a second | Sent for each refutation | Median; slowest, s | Clock, % |
|---|---|---|---|---|---|
| 6c662195 | 5,750, 6,240, 5,380 | 8,480, 9,442, 7,976 | 1.41, 1.36, 1.46 | 0.5; 1.77, 1.48, 1.95 | 100 |
| 98f3b115: a designated watcher whose attempts lose waits up to 750 ms longer | 5,760, 5,340, 5,660 | 8,686, 7,967, 8,648 | 1.50, 1.46, 1.42 | 0.5; 1.41, 1.56, 1.48 | 100, 99, 98 |

The second row also has the [wait for slow comparisons](watcher-cost.md#the-books-watchers). The longer delay lowered no count of attempts, so it is only in the history. I had guessed that the three designated watchers send most duplicates.

**Each refutation now takes under 2 s, and 10,000 a second stays missed.** Without false claims, but with proving and without gateways, that machine settled 8,450 to 9,270 claims a second in `end-to-end`. The same workload was not run without a crash,
so the share of the goodput is not measured.

| Role in the first run | Cores | Largest parts |
|---|---|---|
| Five replicas | 10.0 | The proven set 17%, HTTP handlers 17%, apply 12%, `Refute` with its decoding 11%, `GetClaim` 4%, the feeds 2% |
| 300 watchers | 7.7 | Backups' counts 40%, refutations 17%, coordinators 12%, the feed 11% |
| Two gateways | 4.1 | Not profiled |
| Generator | 3.2 | Not profiled |
| Source | 2.5 | On four cores: generating the block 34%, the header's proof 19%, the block's tree 17% |

The steps of the refutations themselves, with their duplicates, are about 6 of those 27.5 cores: 2.5 in the source, 1.3 in the watchers, and about 2 in the replicas. So 10,000 a second would take 12 cores, and their 16,700 claims about 42 more.
Even free refutations would not reach the target on 32 cores. It needs separate machines, where it has not run.

| Change since the previous table | By itself |
|---|---|
| A backup sizes its list of false claims once, and copies none that the feed announces | A check in the replay of a crash takes 1.58 µs in place of 1.73 (one pair of runs) |
| A replica shares a won settlement from the result, without reading it again | That read was 13% of the samples in multiplexed `Refute` and `GetClaim` calls |

## Without a relay

One run of c21225ae on a quiet machine of 32 cores without AVX-512, with the same 12 s of load and retry timeout. It had two gateways, but `relay_sweep` was not set, so the watchers took the feed from the replicas. Nothing alternated with it.

| Refuted a second | Sealed a second | Sent for each refutation | Median; slowest, s | Clock, % | Violations |
|---|---|---|---|---|---|
| 6,690 | 9,291 | 1.57 | 0.4; 1.12 | 99 | 0 |

The first figure is all 80,266 refutations divided by 12 s. It includes claims that were sealed after those 12 s; 60% of the sealed rate is 5,570.
The run used 27.9 cores. A claim took 1,102 µs in the replicas, 909 in the watchers, 439 in the gateways, 300 in the generator and 256 in the source.

## Duplicates and bursts

Counting each attempt by the role of its watcher showed who sends the duplicates. With one replica and 60 watchers on four saturated cores, 24,078 refutations took 37,658 proofs. The designated watchers sent 13,880 of them, and read
another 19,062 claims that were already settled. So the guess above, that they send most duplicates, was right. I did not find out why the longer delay after losses had not helped; a designated watcher won 9% of its attempts even then.

| Change | By itself |
|---|---|
| A watcher adds twice the mean time of its own attempts to its delay, up to 600 ms. Unlike the time until an announcement, that cannot include the delay itself. | For designated watchers, in that load: 1.01 proofs for each refutation in place of 1.56, and a median of 36 ms in place of 355, because the cores were no longer saturated (one run each; a later, longer one had 1.07 and 303 ms). For backups it was not measured alone. |
| A backup's wait holds indexes into its message, not copies of the claims, and ends with the message that announces them | In the replay of a crash, 952, 1,055 and 1,059 ns a check in place of 1,103, 1,206 and 1,247 |
| In a crash, a subscriber is assigned at most 256 claims at a time. One used to get all seals of a slow commit, and refutes only 256 at once. Those parts also end at the blocks of the replicas' assignment. | Not alone. With the backups' delay, assigned watchers lost 4 to 9% of their attempts in place of 15%, on two such machines of 32 cores. |
| The source reads a block into reused memory at its first use | Dropped unmeasured: a block from another shard aliases its message, and the simulated chain would overwrite that. |

`market-crash` on a quiet machine of 32 cores, without gateways: 16,700 claims a second, proven beforehand and offered open-loop for 12 s, with a retry timeout of 1 s and a window of 5 s. The runs alternated, and none had a violation.
The later commit also has other changes to apply and to the verification of claims. The refuted rate is 60% of the rate sealed during the load.

| | Refuted a second | Sealed a second | Sent for each refutation | Median; slowest, s | Clock, % |
|---|---|---|---|---|---|
| 82cd6bb5 | 4,140, 5,800, 5,590 | 6,892, 9,667, 9,317 | 1.73, 1.53, 1.55 | 0.4; 2.33, 1.75, 1.90 | 98, 99, 98 |
| 84cbd1a0 | 6,760, 6,510, 5,990 | 11,268, 10,845, 9,986 | 1.18, 1.16, 1.25 | 0.4; 1.62, 1.89, 2.60 | 100, 100, 99 |
| The same with every claim false, and 12,000 offered (one run) | 8,680 | 8,680 | 1.13 | 0.3; 1.29 | 100 |
| The same with 2% false, and 26,000 offered (one run) | 500 | 25,042 | 2.20 | 0.1; 0.36 | 100 |

**10,000 a second, 80% of the goodput, and in one run 2 s are missed on one machine.** The goodput is 60 to 67% of what was offered, all of which is sealed without a crash, and 40 to 45% of the last row.

The limit is the machine's processors, and no single stage. The processes used 26 to 27 cores in every row, and the sweep's throttle refused the rest of the load once the watermarks were 1.1 s behind.

| CPU time in µs for each sealed claim | Replicas | 300 watchers | Source | Generator | Sum |
|---|---|---|---|---|---|
| 2% false | 650 | 270 | 11 | 142 | 1,073 |
| 60% false, the first run | 1,220 | 690 | 260 | 235 | 2,405 |
| All false | 1,544 | 932 | 342 | 250 | 3,068 |

So a refutation adds about 2 ms there, and the target would take 40 cores. That includes the claims that the throttle refused after their verification, a lookup in all 300 watchers that an empty claim does not need, and the fixed costs of
a lower rate. On four cores with one replica, its own steps took 0.5 ms: 215 µs at the source, 90 in the watcher, and about 170 in the replica. At most 19 µs of those are on the apply thread, which would allow 10,000 a second beside
their claims. It has still not run on separate machines, where `full-book` with a `false_share` of 0.6 is the test.

## On separate machines

**Question.** [62 machines](whole-book-with-packs.md#a-market-crash) settled 58% of 20,000 claims a second while most were idle. What holds the watermarks there: the assignment, a watcher's 256 concurrent refutations, the
delays of the other watchers, or the replicas? And does the throttle refuse claims that the watchers could have swept? One machine cannot say, because its processors are the limit at a lower rate. The smallest cluster that leaves each role
half idle has 28 machines of 8 cores: 8 sources, 5 replicas, 4 gateways, 7 for watchers and 4 generators.

The run had 32: one more gateway and generator, and two more for watchers, because a crash costs them more than the book. Each shard had one copy. The book had 400,000 claims, 240,062 of them false, offered at 20,000 a second,
with packs on the replicas. e94937c1, which is only in the history, logs each attempt's steps, each assignment and the throttle's state, and makes the options below variables.

### The limit

**The proof from the source held the watermarks.** A watcher asked its first source, which stores the block in one case of eight. Otherwise that shard fetched the headers and the whole block from their owner, with a call for each, and
hashed the block. Under a burst those calls took over 250 ms, so watchers asked further shards, which fetched the block again, until the sources refused requests. One source had 5,700 open files afterwards.
The throttle then did what it should: refutations really took 6 s.

| Steps of an assigned watcher's winning attempt: p50; p99 in ms | Run 6: before | Run 5: after |
|---|---|---|
| Wait for one of its 256 workers | 0; 545 | 0; 9 |
| Read the claim | 23; 280 | 13; 205 |
| Prove the omission | **124; 4,147** | 20; 66 |
| Refute | 60; 486 | 54; 351 |
| The leading watermark's lag at the busiest replica | 768; 6,198 | 450; 976 |
| Seals that the throttle refused | 12,724 | 0 |
| Sources: computing; sending, % | 34; 21 | 21; 8 |

The trace showed two lesser faults. A relay assigned its whole message to one watcher, up to 1,737 claims, with those of other gateways. And a designated watcher, which subscribes to a replica directly, was
assigned as much as a gateway with 60 watchers: the three had 14 to 30% of all claims, and then no workers for those that others had failed to refute.

| Name | Change |
|---|---|
| P | A watcher first asks the shard that stores the block, and then the other sources as before. |
| R | A relay's message ends with each part that the replica assigned to it, and assigns only that part. |
| D | In a crash, a designated watcher is assigned nothing, unless its replica has no other subscriber. |
| B | The replicas take turns every 256 sequences, not 4,096. Dropped: run 3 was no better than run 5, and replicas that disagree about a crash would leave claims unassigned. |

These are all runs, in order. None had a wrong claim, verdict or balance. The rates are over the whole run, with its first second and its tail.

| Run | Code | Claims a second | Refutations a second | Slowest, s | Sent for each | Median sweep, s | Worst share withheld from a source; replica, % |
|---|---|---|---|---|---|---|---|
| 1 | 51291f00 | 8,845 | 5,310 | **6.71** | 1.31 | 0.96 | 12; 40 |
| 2 | With R and B | 11,431 | 6,860 | **2.61** | 1.19 | 0.84 | 30; 33 |
| 3 | With P, R, D and B | 18,891 | 11,340 | 1.23 | 1.21 | 0.88 | 7; 21 |
| 4 | With P | 15,517 | 9,310 | **2.27** | 1.31 | 0.78 | 42; 21 |
| 5 | With P, R and D | 18,162 | 10,900 | 0.94 | 1.16 | 0.58 | 33; 23 |
| 6 | 51291f00 | 11,368 | 6,820 | **6.33** | 1.26 | 1.01 | 13; 43 |
| 7 | P, R and D as kept, on 39d071c7 | 16,207 | 9,730 | 1.40 | 1.15 | 1.04 | 47; 20 |
| 8 | The same, and the leader is killed at 7 s | 11,450 | 6,870 | 1.53 | 1.18 | 0.65 | 29; 26 |
| 9 | a4097f92 | 12,437 | 7,460 | **2.48** | 1.20 | 1.00 | 57; 19 |
| 10 | a4097f92 | 17,535 | 10,520 | 1.37 | 1.20 | 1.09 | 41; 32 |

Of the five runs with P, R and D and no fault, **three met all three targets**, run 7 missed 10,000 by 3%, and run 9 missed all three. D was not measured alone. Run 4 sealed the offered rate for 16 s, and then proofs took seconds;
I infer that the host of the source that lost 42% had stalled. In runs 1, 6 and 9 a watcher's count was also over 5 s behind. In run 9 that was after the load, in the process of two watchers that had counted some claims twice, and I did not find the cause.

### What stands in the way now

1. **A shard with one copy on a slow host.** Every proof of its blocks needs it, and a watermark waits for the slowest proof. With a second copy the watcher asks the less busy one, and the other after 250 ms. That was not run.
2. **Apply.** It was busy for 7 to 13 s of a run of 21 to 26 s on the faster replicas, and 16 to 21 s on the one or two slowest. Attempts there timed out, and some such replicas left service for a second.
3. **A replica without subscribers assigns nothing.** By the code, subscribers leave one that is briefly out of service, and do not return. In runs 3 and 5, 13 and 15% of the claims had no assignment, and waited 400 ms for a designated watcher.
   A second assigning replica would double the attempts. Gateways that return to their first replica would not cover one that is down. Neither was built.
4. **The return of a killed leader.** In run 8 the rate stayed at about 11,000 from the crash on, and that replica served 12.9 s after it answered, against a target of 10.

Wrong guesses: the throttle did not oscillate by itself, so it is unchanged, and so are a watcher's 256 workers and the backups' delays. One machine had hidden the cause, because its source was not divided.
