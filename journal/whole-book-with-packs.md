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

## Third round: e3fc18be

It adds the chunks, a [log copy from several followers](catch-up.md) and cheaper counts in a watcher that lags. The cluster had 57 machines: 16 sources, 10 gateways, 15 machines of
20 watchers, 10 generators, 5 replicas and 1 for SeaweedFS. I had configured it to sync its writes, but [it ignored that](archive-object-store.md), so runs 7 and 10 had no fsync in the archive. No machine was dropped. The leader was killed at 25 s, or 20 s in run 7. These are all runs on them, in order.
After two without a limit had failed a check, I lowered the offered rate to find one that passes.

| | Run 6 | Run 7 | Run 8 | Run 9 | Run 10 |
|---|---|---|---|---|---|
| Packs go to | Replicas | The archive (61%) | Replicas | Replicas | The archive (99%) |
| Offered a second; borrowers | No limit; 18,000 | No limit; 23,000 | 31,500; 18,000 | 25,000; 12,000 | 31,000; 15,000 |
| Time, less one window | 54.3 s | 55.4 s | 64.9 s | 80.9 s | 65.6 s |
| Claims a second | 36,843 | 36,121 | 30,817 | 24,713 | 30,487 |
| Members a second | 5.6M | 5.5M | 4.7M | 3.8M | 4.7M |
| Wrong claims, verdicts or balances | 0 | 0 | 0 | 0 | 0 |
| Slowest refutation (at most 2 s) | 0.70 s | 0.79 s | 0.72 s | 0.50 s | 1.01 s |
| The killed replica serves after it answers (at most 10 s) | 9.7 s | **13.8 s** | **12.2 s** | 7.9 s | 5.7 s |
| Longest other outage of a replica (at most 10 s) | **10.01 s** | 2.6 s | **13.6 s** | 0 | 0 |
| Largest lag of a watcher (at most 5 s) | **15.3 s** | 2.3 s | 1.4 s | 1.2 s | 1.2 s |
| **Counts as capacity** | No | No | No | **Yes** | **Yes** |
| Times the limit | 2.1 | 2.6 | 2.5 | 3.1 | 3.1 |

So the capacity is 24,700 claims a second with packs on every replica, against a target of 30,000, and 30,500 through the archive, against 50,000. Each is one run. Every backlog drained; the open claims took one window.

### The limit

The best disk and link are those measured for the baseline, on other machines of this kind.

| Resource | Least work | Least time |
|---|---|---|
| A replica's disk, with packs | The 10.6 GB that it holds at the end, written once at 405 MB/s | **26 s**; 37 s on the slowest disk |
| A replica's link, with packs | 8.4 GB of packs and 1.8 GB of log, at 391 MB/s | 26 s |
| The link of the one archive machine | 8.4 GB of packs | **21 s** |
| The leader's link | The log, to four followers | 19 s |
| Ten gateways' links | 69 GB of proofs | 18 s |

### Phases

| Phase, p50; p99 in ms | Run 6 | Run 10 | Run 6: half; 90%; all of the generators had finished, s |
|---|---|---|---|
| Plan | 67; 342 | 21; 281 | 53.2; 53.3; 53.3 |
| Prove | 26; 172 | 28; 340 | 53.3; 53.4; 53.4 |
| Omission check | 64; 363 | 27; 217 | 53.4; 53.4; 53.5 |
| Upload, verify and commit | 201; 993 | 71; 588 | 53.6; 53.6; 53.7 |
| Sweep | 480; 1,040 | 224; 768 | 53.7; 53.7; 53.8 |
| Refute | 183; 422 | 76; 274 | 53.6; 53.6; 53.6 |
| Settle, beyond the window | 644; 1,629 | 618; 1,557 | 64.1; 64.3; 64.3 |
| Verdict | 69; 531 | 23; 245 | 64.2; 64.3; 64.3 |

The tail is gone: in each run the last generator sealed its last claim within 0.2 s of the median, although one in run 10 lost 55% of its time to its host.

### Machines

Mean share of core time in %, until 90% of the generators had sealed their last claim. *Sending* includes the kernel and the tunnel.

| Role in run 6; run 10 | Computing | Sending | Disk wait | Stolen: mean (worst) | Waiting | MB/s in, out | CPU µs a claim | Target |
|---|---|---|---|---|---|---|---|---|
| Replicas | 33; 26 | 30; 19 | 2; 1 | 8 (15); 13 (30) | 28; 41 | 237, 59; 69, 52 | 507; 469 | 350 |
| Sources | 19; 15 | 9; 7 | 0 | 12 (43); 8 (25) | 60; 69 | 15, 91; 11, 74 | 814; 743 | 300 |
| Gateways | 17; 15 | 14; 12 | 0 | 16 (48); 14 (45) | 53; 59 | 131, 115; 108, 46 | 460; 469 | 200 |
| Watchers | 24; 19 | 6; 5 | 0 | 10 (23); 12 (49) | 60; 64 | 24, 1; 20, 1 | 880; 854 | 120 |
| Generators | 27; 22 | 18; 13 | 0 | 6 (15); 11 (55) | 48; 54 | 136, 157; 113, 130 | 715; 700 | 150 |
| SeaweedFS, run 10 | 49 in all | | 0 | 26 | 25 | 172, 2 | About 130 | |

### What stands in the way

The other roles wait for the replicas: between the dips, runs 6 to 8 sealed 40,000 to 60,000 claims a second.

1. **The return of the killed leader.** It has missed about 13 s, and the leader throttles claims to 10,000 to 20,000 a second until it has caught up: for 7.5, 14.0 and 12.7 s in runs 6 to 8. Its log copy took 5.6, 7.9 and 8.4 s,
   and the rest of its apply 4.0, 5.8 and 3.8 s. In run 8 it then fell behind again, when the waiting borrowers raised the rate to 50,000 or more. It was also fetching its missed packs then; I did not separate the two causes.
2. **Replicas that receive packs have no slack.** In run 6 each received 237 MB/s and wrote 293, which is about what the slower links and disks can do, and the four that stayed up were 23 to 27% idle. A replica that lags still receives every pack.
3. **Apply takes 12 to 15 µs a claim** on those busy machines, against 5 in its benchmark, so a replica can catch up at no more than twice the rate of run 6.
4. **One archive machine.** In run 7 it was 21% idle, 39% of the pack bytes went to the replicas instead, and the archive's writer sent those on. The archive route needs a larger store before its limit can be found.
5. **A watcher that misses announcements** [stops counting](bug-missed-announcements-stop-a-backups-counts.md). That failed run 6. The next round has its fix.

Before run 10, `bcr cluster set-archive` succeeded only after two minutes of repetitions against the new SeaweedFS server. I did not keep its errors.

## Fourth round

**Question.** A returning replica is now spared packs and has a bounded backlog, watchers keep counting through a crash, and the archive spans machines. Which rate passes every check by each route, and what limits it?
The third round's machines are kept for comparison, with seven for the archive in place of one.

Runs 11 and 12 are of 3f263100, and the others of f6d783bf; the sources stayed at a75ca543. The archive synced its writes. No run limited the offered rate. The leader was killed at 20 s, or 25 s in run 11.
After run 11 I replaced one replica's machine, whose host had withheld 40%; its successor lost 2 to 30%. From run 13 on, the sources' and watchers' files were read before each run.
These are all runs, in order. One more ended at its start, because I had left the generators under 50 s to derive their keys. Run 13 was meant for the archive, but I had sent `set-archive` before the registry ran.

| | Run 11 | Run 12 | Run 13 | Run 14 | Run 15 | Run 16 | Run 17 |
|---|---|---|---|---|---|---|---|
| Packs go to | Replicas | Archive | Replicas | Archive | Replicas | Archive | Replicas |
| Borrowers | 18,000 | 23,000 | 26,000 | 23,000 | 15,000 | 19,000 | 15,000 |
| Time, less one window, s | 73.0 | 49.0 | 71.2 | 47.4 | 63.0 | 50.2 | 67.3 |
| Claims a second | 27,397 | 40,816 | 28,097 | 42,215 | 31,748 | 39,869 | 29,730 |
| Members a second | 4.2M | 6.2M | 4.3M | 6.5M | 4.9M | 6.1M | 4.5M |
| Wrong claims, verdicts or balances | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Slowest refutation, s (at most 2) | 1.33 | 0.72 | 1.16 | 0.79 | 0.95 | 0.70 | 0.92 |
| The killed replica serves after it answers, s (10) | 4.2 | 5.5 | 6.0 | 6.2 | 7.3 | 7.3 | **14.3** |
| Longest other outage, s (10) | 1.1 | 0 | 9.6 | 0 | 1.0 | 3.1 | 0 |
| Largest lag of a watcher, s (5) | 2.0 | **6.3** | 1.8 | 1.4 | 2.1 | 1.6 | 1.3 |
| **Counts as capacity** | Yes | No | Yes | Yes | Yes | Yes | No |
| Times the limit | 2.8 | 2.6 | 2.7 | 2.5 | 2.4 | 2.6 | 2.6 |
| The archive's longest lag, s (5; not a check) | | 2 | | 3 | | **14** | |
| Worst share that a replica's host withheld, % | 40 | 5 | 30 | 15 | 15 | 21 | 16 |
| Replicas' CPU µs a claim | 569 | 439 | 597 | 452 | 522 | 481 | 520 |

With packs on the replicas, one run of four reached 30,000, and one failed a check. Through the archive, 39,900 and 42,200 passed, against 50,000; over 99% of the pack bytes went there.
The limit is the third round's: 26 s for a replica's disk or link, and 19 s for the leader's link now that the archive has six. The third round had other hosts, so the two rounds are no alternating comparison.

| Phase, p50; p99 in ms | Run 15 | Run 14 | Run 14: half; 90%; all of the generators had finished, s |
|---|---|---|---|
| Plan | 56; 461 | 58; 453 | 45.6; 45.6; 45.8 |
| Prove | 33; 388 | 38; 549 | 45.6; 45.7; 45.9 |
| Omission check | 56; 462 | 58; 470 | 45.8; 46.0; 46.1 |
| Upload, verify and commit | 159; 1,013 | 160; 1,334 | 46.0; 46.0; 46.8 |
| Sweep | 511; 1,394 | 477; 1,209 | 46.0; 46.1; 46.8 |
| Refute | 175; 558 | 159; 481 | 45.9; 46.0; 46.4 |
| Settle, beyond the window | 628; 1,571 | 684; 1,763 | 56.4; 56.6; 57.4 |
| Verdict | 48; 497 | 52; 734 | 56.5; 56.7; 57.4 |

The tail is 0.8 s in run 14 and 2.0 s in run 15, in which one generator lost 65% of its time to its host. Every backlog drained: the missing packs of a returned replica within 6 s, or 15 s in run 17.

| Role in run 15; run 14 | Computing, % | Sending | Disk wait | Stolen: mean (worst) | Waiting | MB/s in, out | CPU µs a claim | Target |
|---|---|---|---|---|---|---|---|---|
| Replicas | 31; 37 | 28; 24 | 2; 1 | 6 (15); 7 (15) | 33; 32 | 208, 52; 104, 71 | 522; 452 | 350 |
| Sources | 15; 18 | 8; 8 | 0 | 13 (39); 11 (38) | 65; 63 | 13, 80; 18, 107 | 686; 637 | 300 |
| Gateways | 15; 19 | 14; 15 | 0 | 9 (26); 9 (22) | 62; 58 | 117, 100; 154, 65 | 443; 415 | 200 |
| Watchers | 17; 21 | 6; 5 | 0 | 8 (20); 5 (19) | 70; 68 | 22, 1; 28, 1 | 720; 651 | 120 |
| Generators | 24; 29 | 16; 20 | 0 | 25 (65); 16 (36) | 36; 35 | 121, 140; 160, 186 | 727; 680 | 150 |
| SeaweedFS, run 14 | 15 in all | | 1 | 4 (10) | 80 | 37, 8 | About 190, with the tunnels | |

### What stands in the way

Run 14 sealed these thousands of claims a second:

| Seconds | 5 to 13 | 14 to 19 | 20 to 29: the leader is down | 30 to 37: it returns | 41 to 44 |
|---|---|---|---|---|---|
| Rate | 54 to 71 | 39 to 44 | 17 to 41 | 15 to 47 | 61 to 64 |

1. **The crash costs about 9 s of 47.** Its 18 s sealed 27,000 claims a second, and the other 28 s about 54,000. Four replicas answer the reads of five, and the leader then [limits the log](catch-up.md#the-log) so that the fifth returns in time.
   Without that limit the third round's returns took up to 13.8 s.
2. **Settlements and verdicts take a third of the rate.** They begin one window after the first seal, and the rate then fell from 68,000 to 42,000 before any fault. The last 10 s of claims are settled after the timed part,
   so a longer book would be slower than this one.
3. **Apply is busy for half of the run,** 21 to 30 s on the replicas that stayed up, which is 10.5 to 15 µs a claim with its settlement. At 50,000 a second that leaves a returning replica too little to catch up in 10 s.
4. **A slow machine's return still fails.** In run 17 the killed leader needed 7.5 s for the log's copy and 6.7 s for the rest of its apply. In run 15 its apply had taken 37 s, against 17 to 21 s on the others, and the limit assumes that an absent replica
   is as fast as the leader.
5. **A slow replica keeps the archive's upload.** In run 16 the archive's lag rose from the first seconds, on the uploading replica whose host withheld 21%. It gives up the upload only once it leaves service, which it did in the
   11th second. Another took over in the 13th, and the lag reached 14 s before that one had sent the backlog. I did not trace whether the first one's apply, link or read-back of packs delayed it.
6. **Cold indexes.** In run 12 the watchers read about 100 MB/s from their disks, and one machine was 6.3 s behind in the seventh second. With the files read beforehand, none was over 2.2 s behind.

Wrong guess: that more borrowers would raise the rate with packs on the replicas. With 26,000 a seal took twice as long as with 15,000, and each of the four other replicas left service for a while.

## Profiles at the peak

**Question.** Where does a replica's time go once settlements run, while the leader is down, and while it returns? One machine reaches a quarter of that rate, with far smaller batches, so its profiles do not tell.
The fewest machines that saturate the replicas suffice: one copy of the chain on 8 sources, 10 machines of watchers, 8 gateways, 10 generators and 5 for the archive.

The run (18, of 82cd6bb5, through the archive, 23,000 borrowers) passed every check at **28,969** claims a second, a third less than the same code in the fourth round. A first attempt ended at its start, because the programs
reached the machines after the start time. The hosts withheld 38 and 49% from two replicas, and 8 to 10% from the others.

| | The two slow replicas | The two others that stayed up |
|---|---|---|
| Apply, µs a claim with its settlement | 28 to 29 | 12 to 13 |
| Idle, % | 14 to 16 | 30 to 34 |
| Left service to catch up | Repeatedly, for up to 5.8 s | Never |

The leader held the log back for them: 6 s of the first 18, and 18 s of the 40 after the crash. So apply's time on the slower machines set the rate, and not the leader's link, which sent about 100 MB/s. The profiles showed:

- A replica writes 3.8 kB a claim although it stores no pack. A write to fresh page cache costs about 9 µs a page on these machines.
- While the leader was down, 11% of a replica's time went to the growth of the address cache, nearly all of it in page faults, and 9% to Pebble's compactions.
- A gateway's batch goes to any replica, which forwards it to the leader.
- The plan and the omission check each spend 34 ms in a replica.

## Fifth round

**Question.** Apply, the log's seals, the client's calls and the pacing have changed after those profiles. Does each route now reach its target? Two further questions need more processors than one machine has:
10,000 refutations a second, and a rebuild of 6M claims at 70% of the peak.

62 machines of 8 cores: 5 replicas, 16 sources, 10 gateways, 12 for 300 watchers, 12 generators and 7 for SeaweedFS, which synced its writes. The sources stayed at 19eba551, and their files were read before each run.
No run limited the rate. The leader was killed at 20 s. These are all runs, in order; one more ended at its start, because I had not waited for the gateways. After run 23 I replaced the replica's machine whose host had withheld over half.

| | Run 19 | Run 20 | Run 21 | Run 22 | Run 23 | Run 24 | Run 25 |
|---|---|---|---|---|---|---|---|
| Commit | 539d575f | 539d575f | 539d575f | *82cd6bb5* | 75b89b83 | 75b89b83 | 75b89b83 |
| Packs go to | Archive | Replicas | Archive | Archive | Archive | Archive | Replicas |
| Borrowers | 24,000 | 15,600 | 24,000 | 24,000 | 24,000 | 24,000 | 15,600 |
| Time, less one window, s | 45.1 | 57.4 | 39.1 | 71.0 | 49.0 | 41.4 | 53.6 |
| Claims a second | 44,302 | 34,819 | 51,165 | 28,168 | 40,851 | 48,258 | 37,335 |
| Members a second | 6.8M | 5.3M | 7.8M | 4.3M | 6.2M | 7.4M | 5.7M |
| Wrong claims, verdicts or balances | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Slowest refutation, s (at most 2) | 0.84 | 0.83 | 0.88 | 0.81 | 1.36 | 0.61 | 0.57 |
| The killed replica serves after it answers, s (10) | 9.6 | 7.1 | 8.0 | 8.1 | 5.9 | 8.1 | **19.6** |
| Longest other outage, s (10) | 0 | 2.8 | 0 | **22.8** | 3.5 | 0 | 0 |
| Largest lag of a watcher, s (5) | 1.0 | 0.9 | 0.7 | 2.9 | 1.4 | 1.1 | 1.1 |
| **Counts as capacity** | Yes | Yes | Yes | No | Yes | Yes | No |
| Times the limit | 2.5 | 2.2 | 2.2 | 3.7 | 2.7 | 2.3 | 2.1 |
| The archive's longest lag, s (5; not a check) | 2.8 | | 4.5 | **8.5** | **14.1** | 1.9 | |
| Worst share that a replica's host withheld, % | 7 | 19 | 3 | 58 | 53 | 9 | 7 |
| Apply on the replicas that stayed up, µs a claim | 7.9 to 10.7 | 9.4 to 13.4 | 8.5 to 11.0 | 13.7 to 31.0 | 8.7 to 18.1 | 8.8 to 10.7 | 11.6 to 12.6 |
| Replicas' CPU µs a claim | 479 | 541 | Not measured | 709 | 463 | 462 | 547 |

Through the archive all four runs of the new code passed, and one reached 50,000. With packs on the replicas both exceeded 30,000, and one failed a check. Runs 22 and 23 are the only pair of old and new code, and had the same slow machine.
I lost the killed replica's samples of run 21. A replica's resident memory was 2.5 to 3.4 GiB at the end.

The limit with packs on the replicas is still 26 s, for the 10.8 GB on a replica's disk. Through the archive it is now 18 s, for the ten gateways' links: the smaller log needs 16 s of the leader's.

| Phase, p50; p99 in ms | Run 20 | Run 24 | Run 24: half; 90%; all of the generators had finished, s |
|---|---|---|---|
| Plan | 65; 295 | 58; 551 | 39.4; 39.6; 39.6 |
| Prove | 26; 177 | 43; 362 | 39.5; 39.7; 39.8 |
| Omission check | 64; 279 | 58; 460 | 39.6; 39.7; 39.8 |
| Upload, verify and commit | 173; 997 | 147; 1,065 | 40.7; 40.8; 40.8 |
| Sweep | 571; 1,073 | 340; 787 | 40.9; 40.9; 40.9 |
| Refute | 168; 662 | 130; 389 | 40.6; 40.7; 40.7 |
| Settle, beyond the window | 673; 1,355 | 648; 1,345 | 51.4; 51.4; 51.4 |
| Verdict | 57; 332 | 67; 795 | 51.4; 51.4; 51.4 |

The tail is at most 0.2 s, because the generators share one queue of claims. The returned replica had its missing packs 15 s after run 20, and 3 s after run 21. The other backlogs drained within a second, and the open claims in one window.

| Role in run 20; run 24 | Computing, % | Sending | Disk wait | Stolen: mean (worst) | Waiting | MB/s in, out | CPU µs a claim | Target |
|---|---|---|---|---|---|---|---|---|
| Replicas | 30; 41 | 29; 23 | 3; 1 | 9 (19); 4 (9) | 29; 31 | 183, 40; 65, 62 | 541; 462 | 350 |
| Sources | 19; 23 | 8; 10 | 0 | 5 (42); 5 (13) | 67; 62 | 9, 80; 13, 113 | 805; 699 | 300 |
| Gateways | 19; 26 | 16; 18 | 0 | 3 (10); 11 (27) | 62; 45 | 118, 106; 167, 74 | 534; 511 | 200 |
| Watchers | 20; 28 | 6; 7 | 0 | 3 (8); 8 (38) | 71; 57 | 28, 1; 40, 1 | 659; 645 | 120 |
| Generators | 23; 31 | 18; 22 | 0 | 7 (30); 10 (29) | 52; 37 | 102, 107; 144, 149 | 837; 794 | 150 |
| SeaweedFS, run 24 | 19 in all | | 1 | 9 (16) | 71 | 42, 9 | | |

Some of these machines lack AVX-512, and no role's CPU time is below the fourth round's. On the same machines, the old code's run 22 took more in every role, but it also lasted longer. The causes of each stage's miss are with the
[source](proving-cost.md#local-changes-and-their-limit), the [client](claim-parts.md), the [gateway and replicas](replica-cpu.md#what-stands-in-the-way) and the [watchers](watcher-cost.md).

### What stands in the way now

Run 24 sealed these thousands of claims a second:

| Seconds | 1 to 10 | 11 to 19: settlements have begun | 20 to 30: the leader is down | 31 to 39: it returns |
|---|---|---|---|---|
| Rate | 57 to 78 | 52 to 68 | 33 to 56 | 17 to 31 |

1. **The crash costs about 10 s of 41.** Settlements and verdicts now take an eighth of the rate, and no longer a third. The returning replica applies 98,000 claims a second (run 19), and the leader slows the log so that it serves within 10 s.
   No rate above 50,000 is sustained through a crash: the first 20 s at about 65,000 carry the mean.
2. **Apply takes 8 to 13 µs on these machines,** against 4.1 to 4.4 in its benchmark. A returning replica's apply thread computed for 62% of the time. In a trace of 1.5 s it waited 0.17 s for Pebble's write buffer, mostly to load
   a refuted claim, and 0.12 s for a processor. Beside it, compactions took 22% of the process, and reading the 40M headers again 13%.
3. **With packs on the replicas, the pacing ignores the returning replica's disk.** In run 25 its pack writer's queue was full, so its requests for the packs that it needs before it serves failed 11 times. It served when the load ended.
   [That is fixed](catch-up.md#a-return-beside-saturated-disks).
4. **The archive's lag survives the handover.** In run 23 the leader's crash came while the uploader was leaving service. Three replicas took over in turn, 4 s apart, and each started from the same log index, although the packs' cursor advanced.
   The [cause](log-archive.md) was found later.
5. **Cold sources.** In run 19 they still read 12 MB/s from their disks, and the first seven seconds sealed 39,000 to 51,000 a second.

### A market crash

At 539d575f, with packs on the replicas, a book of 400,000 claims with `false_share` 0.6 was offered at 20,000 a second. The full chain has no ranges for 500,000 such claims. No leader was killed.

It settled **11,683 claims and about 7,000 refutations a second** (target 10,000), which is 58% of the offer (target 80%). The slowest refutation took 1.73 s, and no check failed. So more processors are not enough,
against the [guess from one machine](market-crash.md#duplicates-and-bursts): sources, gateways and watchers were 59 to 71% idle. The rate swung between 3,000 and 19,000 from one second to the next, and the median sweep took 1.1 s, which suggests
that the limit on seals for late watchers set it. That guess was [wrong](market-crash.md#the-limit). Apply took 60 to 90 µs for each refutation, with its share of the seals, and was busy for half of the run. The leader got 1.5 requests for each refutation that it accepted.

### A rebuild of 6M claims under load

At 75b89b83, the registry began with 6M old claims whose positions were evicted, written directly by the step `age`. The book then ran through the archive at 35,000 a second, which is 70% of the best run. A follower lost its disk 2 s into it.

**It served after 74 s** (target 120), and the others kept the offered rate, with a seal p99 of 0.75 s. The load ended 56 s into that time, when the copy had nearly ended, so the last 18 s, which mostly applied the log of the copy's duration, had no load.
A longer load would have lengthened them. The state had 4,719 MiB, or 0.82 kB a claim, and the replica received about 8,000 MiB in 50 s, the new log included. That is 170 MB/s, or half of a link of 335 to 391 (target 70% of the spare link): the sender, which also served reads,
sent 188 MB/s in the mean. The archive's lag stayed within 3.2 s. The only failed check was the expected one, of a replica that is out of service for over 10 s.

## Sixth round

**Question.** A returning replica now applies faster and needs no pack before it serves, and the archive's upload is handed over sooner. Does each route reach its target in every run, against 51291f00 in alternation?
The same machines answer four further questions that need more processors than one has: a market crash with two copies of each shard, 100,000 verdicts a second beside the book, the copy of a rebuild, and etcd's rate.

The 62 machines had the fifth round's roles, and none was selected or replaced. One sent 292 MB/s, and three wrote 332 to 384 MB/s for 10 GB. Shard 0 built the chain in 409 and 452 s. The sources stayed at f6c68f59, and read their files
before each run. From run 27 on, the replicas kept their headers between runs, which shortens only the untimed start. The new code is 3721534b, and the old 51291f00. After run 28 I moved the crash forward, because that load had ended before the leader returned.
Runs 29 to 33 have the crash, the absence and the whole return within the load.

| | Run 26 | Run 27 | Run 28 | Run 29 | Run 30 | Run 31 | Run 32 | Run 33 |
|---|---|---|---|---|---|---|---|---|
| Code | New | *Old* | New | New | *Old* | New | New | New |
| Packs go to | Archive | Archive | Archive | Archive | Archive | Archive | Replicas | Archive |
| Offered a second; borrowers | No limit; 24,000 | The same | The same | The same | The same | The same | No limit; 15,600 | 55,000; 24,000 |
| The leader is killed at, s | 20 | 20 | 20 | 5 | 5 | 5 | 10 | 10 |
| Time, less one window, s | 36.4 | 48.9 | 23.9 | 35.4 | 30.3 | 31.0 | 38.4 | 37.8 |
| Claims a second | 54,993 | 40,941 | 83,511 | 56,513 | 66,110 | 64,476 | 52,029 | 52,927 |
| Members a second | 8.4M | 6.3M | 12.8M | 8.6M | 10.1M | 9.9M | 8.0M | 8.1M |
| Wrong claims, verdicts or balances | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Slowest refutation, s (at most 2) | 0.72 | 0.77 | 0.65 | 0.75 | 0.71 | 0.76 | 0.71 | 0.49 |
| The killed replica serves after it answers, s (10) | 6.9 | 9.9 | 3.2, without load | 8.3 | 7.7 | 8.1 | 6.7 | 5.9 |
| Largest lag of a watcher, s (5) | **5.6** | 2.1 | 4.4 | 1.9 | **27.5** | **14.2** | **7.8** | 1.6 |
| **Counts as capacity** | No | Yes | Yes, but has no return under load | Yes | No | No | No | Yes |
| Times the limit | 2.0 | 2.7 | 1.3 | 2.0 | 1.7 | 1.7 | 1.5 | 2.1 |
| The archive's longest lag, s (5) | 2.2 | 2.2 | 1.8 | 2.0 | 2.2 | 2.1 | | 1.9 |
| Worst share withheld from a replica; a watcher, % | 7; 46 | 24; 45 | 4; 42 | 12; 46 | 5; 45 | 8; 55 | 4; 49 | 6; 47 |
| Apply on the replicas that stayed up, µs a claim | 5.3 to 7.1 | 6.7 to 9.0 | 5.6 to 7.4 | 6.9 to 8.3 | 7.4 to 8.6 | 7.2 to 9.1 | 8.1 to 9.2 | 5.7 to 7.5 |
| Replicas' CPU µs a claim | 345 | 403 | 302 | 349 | 352 | 360 | 413 | 338 |

**Through the archive, 50,000 is met through a crash and its return,** by runs 29 and 33. The two other such runs of the new code were as fast, and failed the watchers' check. With packs on the replicas, the only run reached 52,029, and the return
that failed in run 25 took 6.7 s, of which 40 ms were for packs. It also failed the watchers' check, so **the only run by that route that passed every check at over 30,000 is still run 20**, of an earlier commit.

**These runs do not show that the new code is faster.** Apart from run 28, the two runs of the old code enclose those of the new, and its best is 29% above its best of the fifth round. So the machines probably account for most of the gain: their apply took 7 to 9 µs, against 8 to 13.
The changes' gains by themselves are those measured on one machine: [apply](returning-replica.md), [the packs of a return](catch-up.md#a-return-beside-saturated-disks) and [the proof before the plan](claim-cycle.md).

Three more runs gave no result, and took the time of a third run of the old code and of two more with packs on the replicas. In one I had left the generators too little time to prepare. In one, a slow replica delayed the start by 30 s.
In one, the gateways were not ready 54 s after they began to listen, against about 20 s otherwise, and I did not find the cause. One of twelve downloads of the index failed while it wrote a segment. I kept only the start of that error, and its repetition succeeded.

The limits are the fifth round's, which assume the fastest disks and links that were measured: 26 s for a replica's disk, and 18 s for the gateways' links. The gateways received 296 MB/s each in run 28, and the replicas wrote about 370 MB/s in run 32,
so both routes ran at the rates of this round's machines while no replica was returning.

| Phase, p50; p99 in ms | Run 32 | Run 29 | Run 29: half; 90%; all of the generators had finished, s |
|---|---|---|---|
| Prove | 29; 201 | 40; 294 | 33.9; 34.0; 34.2 |
| Plan and omission check, mostly one call | 51; 252 | 46; 238 | 33.9; 34.0; 34.3 |
| Upload, verify and commit | 123; 1,044 | 176; 909 | 34.3; 34.4; 34.8 |
| Sweep | 343; 777 | 502; 1,004 | 34.7; 34.7; 34.8 |
| Refute | 108; 424 | 120; 566 | 34.4; 34.5; 34.6 |
| Settle, beyond the window | 979; 1,396 | 735; 1,458 | 44.9; 45.2; 45.4 |
| Verdict | 51; 277 | 21; 291 | 44.9; 45.2; 45.4 |

The tail is at most 0.4 s. In run 29 the open claims drained in one window, and every other backlog within a second. In run 32 the returned replica had its missing packs 10 s after the last seal.

| Role in run 32; run 29 | Computing, % | Sending | Disk wait | Stolen: mean (worst) | Waiting | MB/s in, out | CPU µs a claim | Target |
|---|---|---|---|---|---|---|---|---|
| Replicas | 35; 33 | 31; 22 | 4; 1 | 2 (4); 5 (12) | 27; 39 | 283, 65; 73, 73 | 413; 349 | 350 |
| Sources | 23; 24 | 10; 9 | 0 | 11 (50); 8 (49) | 56; 59 | 7, 114; 7, 125 | 660; 619 | 300 |
| Gateways | 26; 28 | 20; 19 | 0 | 10 (43); 6 (16) | 44; 48 | 180, 164; 198, 87 | 485; 447 | 200 |
| Watchers | 30; 31 | 6; 6 | 0 | 14 (49); 10 (46) | 49; 54 | 42, 1; 46, 1 | 649; 590 | 120 |
| Generators | 29; 30 | 21; 22 | 0 | 10 (38); 7 (30) | 40; 42 | 154, 159; 168, 178 | 674; 647 | 150 |
| SeaweedFS, run 29 | 19 in all | | 1 | 5 (12) | 75 | 47, 8 | | |

### What stands in the way of more

1. **Backup watchers on slow machines.** Every failed check was of one or two machines whose host withheld 31 to 55%, and which were under 11% idle. Their 25 backups had no key, so no watermark waited for them, and the registry did not slow down for them.
   Once behind, they [catch up slowly](sweep-backlog.md), which is a known issue. At a steady 55,000 they kept up.
2. **The crash costs about 8 to 12 s.** Five replicas seal 85,000 to 98,000 claims a second. In run 29 the leader held the log at 25,000 to 30,000 for much of the absence and the return, which the machines spent waiting.
3. **The gateways' links** are the limit before the crash, and a replica's disk by the other route.

### Beside the book

Each is one run of 3721534b on the same machines, without a crash.

| Question | Load | Result | Target |
|---|---|---|---|
| Verdicts beside 70% of run 29's rate | 39,000 claims a second, each with its verdict, and 66,000 repeated verdicts a second, open-loop, for 40 s | About 105,000 verdicts a second. The repeated ones took 20 ms at p50 and **58 ms** at p99, from their scheduled time. Every replica was at least 39% idle. | 100,000 at 50 ms |
| A rebuild of 6M evicted claims | 39,000 claims a second for 51 s | It served after 91 s, of which the last 45 had no claims. Under load it copied **120 MB/s**, and 145 afterwards. Its host withheld 29%. | 120 s; 70% of the spare link |
| A market crash, with two copies of each shard | 400,000 claims, 60% false, offered at 20,000 a second | **8,625** claims and **5,200** refutations a second, which is **43%**. The slowest took 1.86 s, and no check failed. | 10,000; 80%; 2 s |
| [etcd](../bench/etcd/README.md) on the replicas' machines, storing the requests of one generator | 256, 1,024 and 4,096 writers, 8 s each | 3,090, 3,620 and 3,585 puts a second | |

- The verdicts' p99 was 1,225 ms with the generator on the replicas' machine, so that figure was the generator's. I did not trace the remaining 58 ms.
- The [faster copy](rebuild.md#the-speed-of-the-copy) that loopback showed did not appear: the fifth round had 170 MB/s. The receiver was 44% idle, and the run cannot separate its slow host from the code.
- The market crash is worse than the [three runs on 32 machines](market-crash.md#on-separate-machines). Its leader was on that same slow host, which now withheld 41%. Its apply took 27 s in all, against 7 s on the others, and it led for 40 s of 46.
  I inferred that a slow leader which still credits the clock is not replaced, and so sets the pace. The simulation refutes that for a slow apply alone (one seed, 45 s of open-loop load, four replicas that apply 16,000 claims a second
  and a leader that applies 4,000). At 6,400, 9,600 and 12,800 offered, the cluster answered over 99%, as it did with that replica as a follower. The leader left service within 3.4 s, and lost leadership after 22, 10 and 6.5 s.
  At 4,320, just above its capacity, it kept leading, and the cluster answered 89%, against 90% with it as a follower. The simulation slowed none of the leader's other work, so the cause of this run's rate is not known.
