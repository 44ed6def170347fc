# The whole book with packs and state format 5

## Question

The [baseline](whole-book-on-separate-machines.md) waited for the apply thread. With that thread redesigned and the bodies in packs, how long does the whole book take by each route of a pack, and which stage sets
that time? One machine has neither the links nor the cores to say. By the baseline's CPU times, 40,000 claims a second need about 16 sources, 10 gateways, 10 generators and 8 machines of watchers
if none of them is to be over half busy, so that is the smallest cluster in which five replicas can be the limit.

## Method

51 virtual machines of 8 cores and 32 GB: those above, 5 replicas, and 2 for SeaweedFS, of which it used only one. The workload, scripts and checks are the baseline's. The sources' and watchers' files were read once
before the first run. The leader is killed 35 s after the start, or 25 s in run 1, and started again 10 s later. Each figure is one run.

## First round: d7e49ac1

That is the merge of packs and format 5, before any tuning.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Packs go to | Replicas | Replicas | The archive |
| Concurrent borrowers | 15,360 | 5,120 | 6,400 |
| Time, less one window | Stopped after 280 s | 141 s, incomplete | 168 s |
| Claims a second | About 100 for the first 80 s | 14,097 | 11,921 |
| Wrong claims, verdicts or balances | Not checked | 0 | 0 |
| Slowest refutation (at most 2 s) | | **2.33 s** | **2.46 s** |
| The killed replica serves after it answers (at most 10 s) | | **15.1 s** | 9.7 s |
| Longest outage of a replica without a fault (at most 10 s) | | **14.4 s** | Under 10 s |
| Generators had sealed their part: half; 90%; all | | 127; 133; 150 s | 139; 143; 167 s |
| Prove: p50; p99, ms | | 58; 1,695 | 69; 2,251 |
| Plan, omission check and verdict, each: p50; p99, ms | | 23; 165 to 257 | 35; 274 to 292 |
| Commit: p50; p99, ms | | 63; 410 | 107; 701 |

None counts as capacity. In run 2, I had limited the load to 150 s, which cut off the last generator's 17,696 verdicts.

| Role in run 2; run 3 | Computing, % | Sending | Stolen: mean (worst) | Waiting | MB/s in, out | CPU µs a claim | Baseline |
|---|---|---|---|---|---|---|---|
| Replicas | 25; 20 | 23; 16 | 15 (32); 25 (62) | 35; 37 | 98, 53; 35, 47 | 945; 824 | 1,230 |
| Sources | 26; 25 | 17; 16 | 15 (66); 17 (66) | 42; 42 | 42, 73; 40, 69 | 2,770; 2,850 | 1,550 |
| Gateways | 10; 9 | 9; 8 | 10 (18); 14 (37) | 71; 69 | 52, 33; 48, 9 | 660; 630 | 410 |
| Watchers | 24; 23 | 7; 6 | 6 (13); 7 (18) | 63; 64 | 19, 1; 18, 1 | 1,180; 1,190 | 790 |
| Generators | 14; 14 | 14; 14 | 18 (37); 20 (63) | 54; 53 | 55, 62; 51, 58 | 1,010; 1,070 | 580 |

The apply thread was no longer the limit: it took 10.7 µs a claim, from 70 to 79. A replica wrote 8.5 kB a claim, or 4.2 with the archive. Three other things set the time:

- **The sources collapsed under 15,360 borrowers.** They were half idle, and a profile had only HTTP and refusals. One had refused 780,000 requests, and each generator sent five times what it received.
- **Each claim with members waited for the slowest shard.** The host of one withheld 66% of its time in every run, and no shard had a second copy.
- **The last generator** was also on a slow host, and was 17 and 25 s behind the ninth. A generator's part is fixed.

Wrong guess: that twice the machines would leave each role's CPU time for a claim as it was. It rose by half or more in every role but the replicas. At nearly the same rate, each machine had half the calls to batch,
and a large claim called twice as many shards. These hosts also withheld more.

## Second round: 198de90d

Clients now [take each shard's part directly](claim-parts.md), the feed passes through gateways, and [batches follow the load](path-pacing.md). The 16 sources were two copies of 8 shards, beside 12 gateways,
10 machines of watchers and 10 generators. I dropped two further generators whose hosts withheld a third or more under a test load, and a third one before run 5. The leader was killed at 25 s.

| | Run 4 | Run 5 |
|---|---|---|
| Packs go to | Replicas | The archive |
| Concurrent borrowers | 18,000 | 19,800 |
| Time, less one window | 111 s | About 98 s |
| Claims a second: whole run; before the crash | 17,980; 27,000 | About 20,000; 36,000 |
| Wrong claims, verdicts or balances | 0 | **Not checked** |
| Slowest refutation | 1.23 s | |
| The killed replica serves after it answers | **14.0 s** | **14.5 s** |
| Longest outage of a replica without a fault | **64 s**, on a host that withheld 54% | |
| Largest lag of a watcher (at most 5 s) | **51 s** | |
| Generators had sealed their part: half; 90%; all | 65; 86; 111 s | |
| CPU µs a claim: replicas; sources; gateways; watchers; generators | 640; 1,060; 650; 1,270; 950 | |

My script gave the report of run 5 a result file of run 4, and I had given the machines back before I read its refusal. Its rates are from the generators' logs.

The sources no longer collapsed, and a shard on a host that withheld 53% no longer set the pace. **The tail was now 42% of run 4:** three generators on slow hosts finished up to 46 s after the median. Real borrowers
are not tied to a machine, so generators now take the book in 2,000 chunks from one counter. My test load had found none of those three: a host withholds far more from a machine that wakes often than from one that computes.
