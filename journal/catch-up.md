# The return of a killed leader

## Problem

The whole book counts as capacity only if a leader that is killed for 10 s serves again within 10 s of answering. It took 21 to 96 s in
[four runs](whole-book-on-separate-machines.md). At 30,000 to 50,000 claims a second it misses up to 500,000 claims, which are 450 MB of log and 2.5 GB of packs.
Reading the code showed four steps in sequence: the start, the copy of the log, its apply, and the copy of every pack.

## The log

The simulation offers 30,000 claims a second, keeps the leader down for 12 s, and gives its copy a link of six times the log's rate. Each cell is the time until it is ready,
and the claims a second meanwhile, for seed 1.

| Change | Apply can do 1.5 times the load | 2 times | 3 times |
|---|---|---|---|
| None | 39.6 s; 29,100 | 21.8 s; 30,000 | 12.4 s; 30,000 |
| Apply during the copy | 30.0 s; 28,800 | 15.8 s; 30,000 | 8.1 s; 30,000 |
| Slack with a deadline of 6 s | 19.5 s; 16,700 | 14.1 s; 17,700 | 11.2 s; 24,900 |
| Both (chosen) | 12.3 s; 11,500 | 9.5 s; 14,900 | 7.1 s; 24,100 |
| Rejected: both, with a floor of a third of the peak, and every fifth interval unthrottled | 19.9 s; 22,500 | 14.8 s; 28,800 | 8.0 s; 29,900 |

The deadline costs throughput: in the middle column 143,000 claims, or 5 s of the load. It costs little once apply is three times as fast as the load. I chose it because a cluster
that stays at four replicas for 20 s at its peak has less slack than one that slows down for 9 s.

The rejected row was my first version. The interval in which the leader measures its capacity drained the whole queue, which undid the throttle.
Slack also counted entries, but an entry is now a batch of claims that grows when the log slows. It counts bytes now.

A replica that copies its log reports its applied index to every voter, because it does not know the leader, and asks them to retain the log.
The retained 1 GiB is 23 s at 50,000 claims a second, so no limit changed.

## Packs

Readiness waited for every pack so that three replacements in turn lose none. That needs less: each pack must be on a majority, or on this replica again.
A starting replica now asks the other voters for a completion while it runs its own, and the first success ends the wait. The code for a full disk already did so.

The simulation's oracle did not change: it stops counting a rebuilt replica as a holder when that is ready. It catches a planted bug in which a minority suffices.

Copies of packs also wait while the apply backlog exceeds half of the lag at which a replica leaves service.

## The start

| Step, with 2M accounts | Before | After |
|---|---|---|
| Parsing `genesis.json` | 3.0 s | 0.9 s |
| Opening the state, on 4 cores of a machine under a load of 60; three alternating runs | 4.5, 3.9, 3.3 s | 2.7, 1.6, 1.1 s |

`encoding/json` scans the file twice, and decodes each key by reflection. The balances now have a parser for the layout that `bcr` writes, and any other layout takes the old path.
I expected a gain of ten times, but two thirds of the remainder are the cache misses of the map.

Of the state's 3.4 s in a profile, 2.7 were the address table's cache, which doubled 14 times and took each cache miss and page fault on one core. Its rows are now counted first, and
then inserted by all cores. The other 0.7 s sorted the genesis balances for the fingerprint, which all cores do now. The two were not timed separately.

## On separate machines

One run each of the whole book, with packs on the replicas. The rates differ, because other work changed between them.

| | Before, at 15,000 claims a second | With the above, at about 27,000 |
|---|---|---|
| Start | 6.2 s | 3.0 s |
| Copy of the log | 3 s | **13.7 s**, with its apply |
| The rest of the apply | 5 s | 0.1 s |
| Packs | 7.2 s | 0.15 s |
| Serves after it answers | 15.1 s | **14.0 s** |

My wrong guess was that apply would be the limit, so I had left the copy at one request of 8 MiB at a time. It reached about 41 MB/s, by estimate from its entries. Its source had one idle core, and lost a quarter of its time
to the host. The receiver's apply kept pace, and slack then throttled the cluster to 9,000 claims a second for a limit that was not the receiver's.

A run at 40,000 to 45,000 claims a second with packs sent to the archive showed the same: 14.2 s for the copy, with apply waiting for it. That source was also the archive's writer.

A request names the term of its first position, and its reply is bounded in bytes, so the next position is unknown until it arrives. The replica now guesses: it asks each other follower for the entries from 90% of a reply further on,
and uses such a reply only once its own committed log contains that position. No message changed.

| Simulation, seed 1 | One source | Several |
|---|---|---|
| Each follower sends at 1.5 times the log's rate, and apply can do 3 times | 11.8 s | 7.2 s |
| The receiver's link is the limit, as in the first table | 9.53 s | 9.56 s |

In the same run, a replica that lost 54% of its time to the host stayed out of service for 64 s while it received every pack. Sending a lagging replica no packs would help it, but only the sender can decide that,
since it may need that replica for a majority. The next section builds that.

500 further runs of the random fault simulations passed, and reached every line of that code. With real processes on 4 busy cores, a leader that had missed 27 s at 2,500 claims a second served after 5.7 s. On
[separate machines](whole-book-with-packs.md#third-round-e3fc18be) the copy then took 2.8 to 8.4 s, and the replica served after 5.7 to 13.8 s.

## The return at 40,000 claims a second and more

**Question.** What limits the apply of a replica that returns under the whole book, and how much do its packs cost it? Four cores cannot offer that load, and have no links.
The smallest cluster that can has 5 replicas, 8 sources, 7 gateways, 7 generators and 3 machines with 12 watchers in all.

These are all runs that had the whole load, in order, with packs on the replicas and the leader killed at 20 s for 10 s. Five more failed in my scripts: the generators
started too early, or the replicas not at all. The hosts of two replicas withheld 20 to 60% for parts of each run, and another replica was killed in each, so **the columns do not isolate the changes**. The simulation below does.
The sources and watchers stayed at f61418b3, and the replicas also gained other work between the runs.

| | Run A | Run B | Run C | Run D |
|---|---|---|---|---|
| Adds | Nothing | Omitted packs, paced fetches, the throttle's end | The limit during an absence; large batches for half of the log | Probes for packs, large batches, [the fix for reads](overload.md#the-reads-of-an-election) |
| The killed replica applies, MB of log a busy second | 46 | 79 | 53 | 74 |
| It answers after its start, s | 4.1 | 3.4 | 3.2 | 3.0 |
| It serves after it answers (at most 10 s) | **15.7** | 9.3 | 7.8 | 8.0 |
| Longest other outage (at most 10 s) | 0 | 1.0 | **16.6** | 3.3 |
| Claims a second | 22,073 | About 27,000 | 23,365 | 25,222 |
| Other failed checks | Cold watchers lagged 6.9 s | No report | None | A refutation took 2.27 s, in the run's third second |

No run had a wrong claim, verdict or balance; B was not checked. None counts as capacity. Outside the crash they sealed 25,000 to 46,000 claims a second.

### Where the time goes

A claim has 1.2 kB in the log. The returning replica applies during its copy, and that thread is 95% busy from the first second to the last. So streaming in place of copying would gain nothing, and the return takes
(missed + admitted meanwhile) / (its apply rate).

| Part, in run B | MB of log | Remark |
|---|---|---|
| Missed in 10 s | About 290 | |
| Missed during the start | About 95 | Of the start, the 2M balances of genesis take 1.6 s, Pebble and the address table 1.5 s, and the log 0.2 s |
| Replayed, because the state was not flushed | 40 | 18 to 44 in the four runs |
| Admitted during the return | About 150 | |

Apply took 3.98 s of CPU time in the first 5 s: seals 2.09, settlements 1.17, refutations 0.36. Loading the terms of claims from before the crash, which the cache no longer had, was 0.67 of the settlements.
On these machines a first write to a page costs about 15 µs, so fresh memory for the log, the memtables and the address cache was a quarter of all samples.

### The log

| Simulation: load in % of apply's capacity | 30 | 40 | 50 | 60 | 80 | 100 |
|---|---|---|---|---|---|---|
| Before | 7.2 s; 100% | 9.3; 100 | 10.1; 94 | 12.3; 81 | 19.1; 60 | Over 40; 106 |
| The throttle lasts until the replica serves, and through a slow interval | 6.6; 100 | 7.5; 100 | 9.6; 93 | 11.7; 81 | 18.6; 60 | Over 40; 106 |
| And [a bound on the queue](overload.md#a-queue-longer-than-its-timeout) | 6.6; 99 | 7.5; 95 | 9.6; 88 | 11.7; 80 | 18.6; 70 | Over 40; 106 |
| And the limit during an absence, and large batches (chosen) | 6.4; 98 | 6.4; 91 | 6.9; 81 | 8.0; 75 | 7.7; 68 | 9.6; 58 |

Each cell has the time until a leader that was down for 13 s is ready, and the share of the offered claims that were sealed in the 35 s from its crash, for seed 1. This load never resends a refused claim. At 100% the leader
used to give the replica up as slow, and the 106% include the queue from before the crash.

**The limit during an absence.** A replica that has missed 13 s at 80% of apply's capacity needs 10.4 s with nothing admitted, so no later throttle can meet the target. The leader now measures its own bytes for each second of apply,
and slows claims as the log that a silent voter has missed approaches 6 s of that. It stops after the 20 s for which it retains the log for a restart.

That is a real trade-off. At half the capacity it costs about 2.5 s of load, and a replica that never returns slows claims to as little as a quarter of the capacity until those 20 s have passed, and again after each election.
In exchange the rate at which the target holds is no longer that of the slowest return. It assumes that the absent replica is as fast as the leader; in run A it was half as fast.

| Least share of the capacity | Ready at 100%, s |
|---|---|
| A third | 10.0 |
| 0.3 | 10.3, with large batches |
| A quarter (chosen) | 9.2; 9.6 with large batches |

**Large batches.** In run C the returning replica alternated between calls of 1 and 6 MiB, for 160 MB each, and applied 36 and 52 MB a second. In a run with little load it was 74 and 88, for 47 MB each.
A call now takes half of the backlog, up to 125 ms of work. The simulation shows no such gain, because its cost for a call is small.

### Packs

A replica that is behind says so in its response to a pack. Writers then omit it while the others are a majority, and send to it all the same 300 ms after the first copy if that majority has not answered.
Its own fetches wait for the log, and then have a window that shrinks with the rate of new packs. The proven set waits for the log too.

My first version failed in run C. A replica whose host withheld 50 to 60% got only 20 MB/s of log, beside 100 to 130 MB/s of other traffic. I found three causes by reading, and did not separate them:

- A deferral expired after 500 ms unless a response renewed it, and responses were late or timed out. It now lasts until a probe, one pack in 250 ms, is answered as caught up.
- The 300 ms counted from the send, so a loaded majority looked like a stalled one.
- "Behind" meant an apply backlog, or an append that ended below its commit index. A replica whose link is the limit has neither for much of the time, and then fetched at full speed. It now means the lag in bytes.

In run D such a replica, with 25 to 50% withheld, was out of service for 3.3 and 0.7 s. A returning replica received 22 to 123 MB/s in all, and its missed packs had drained when the load ended.

### Wrong guesses, and what was not built

- **Transparent huge pages** for the whole process. The two replicas that had them applied 17 and 26% faster than in run A, but the other three ranged from 11% slower to 34% faster.
- **The address table's folds** seemed to explain run A's first 2.5 s at 2 to 25 MB/s. Only 60,000 rows must be folded before the first apply, and a faster host passed that phase in 0.5 s.
- **A snapshot in place of the log** was only estimated. The state grows by about as many bytes as the log, and installing it takes as long as a start, after which the log of that time is still to be applied.
- **More frequent flushes** would save at most 0.6 s of the return, and cost every replica compactions.
- **The header table** is verified after each start, which took 2.6 to 3.7 s of CPU time on other cores. Postponing it would delay the refutations that the replica then accepts.

### What stands in the way

While the leader was down, the other four had 11 to 15% of their cores idle and sealed about 15,000 claims a second, before any throttle. In 46.6 s of CPU time on one of them, the verdicts on the claims of 10 s earlier took 12.8,
Pebble's compactions 5.6, and the page faults of one growth of the address cache 4.7.

## Each replica's own speed

**Problem.** In the [fourth round](whole-book-with-packs.md#fourth-round) the crash cost 9 s of 47, and one return of seven took 14.3 s.

### What the crash must cost

A replica that applies r times the load, was away for A seconds and serves T seconds after it answers can have missed only r × T seconds of load. The other A + T − r × T seconds are lost, whenever the leader throttles.
With A = 13, T = 6.2 and r = 1.45, as in run 14, that is 10.2 s, and T = 10 would make it 8.5 s. So pacing can gain little at that speed, and the cost ends at r = 2.6 for T = 8.

A profile of a returning replica at 82cd6bb5 shows nothing to overlap. Its copy took 3.4 s of a return of 6.7 s, and left a backlog of 5,000 entries. Apply was 94 to 100% busy from its first call, with 7 or 8 calls a second, and 5.0 s of it
were CPU time. Its log writes took a quarter of the time, beside it. It applied about 69 MB a second, against 110 in a process that had been running. So I changed neither the copy nor the batches: **only apply and the start can make the return faster.**

### What was wrong in the pacing

| Fault | Now |
|---|---|
| The limit during an absence used the leader's capacity. | Each replica reports its own with every Raft message, so a new leader knows its predecessor's. One that is out of service reports none, and is not waited for. |
| A returning replica counted as slow below two thirds of the peak, which the queue of the election had just raised. It then got no slack at all. | It is judged by its own former capacity, and its rate is a moving average that starts there. |
| The limit for a silent voter went on while it copied the log, since that sends no Raft message. | Any message ends it. |
| The deadline was 6 s from its first busy interval, which wastes a fast apply. | It is 8 s from its first message, and the budget includes the replay. |

The simulation keeps the leader down for 13 s, with an apply of 32,000 claims a second. Each cell is the time until it serves, and the share of the offered claims that were sealed in the 35 s from the crash, for seed 1.

| The returning replica | Load, % of the others' capacity | Before | After |
|---|---|---|---|
| As fast as the others | 30 | 6.2 s; 100% | 6.5; 100 |
| | 40 | 6.4; 89 | 7.9; 94 |
| | 50 | 7.1; 82 | 8.0; 87 |
| | 70 | 7.4; 72 | 8.0; 73 |
| | 100 | 8.8; 60 | 9.1; 60 |
| 1.5 times as fast | 60 | 6.2; 88 | 7.9; 96 |
| Half as fast | 30 | **Over 22**; 100 | 7.9; 74 |
| | 40 | **12.9**; 69 | 8.1; 67 |
| | 50 | **14.9**; 59 | 9.0; 61 |
| Half as fast, and out of service before the crash | 70 | Over 22; **86** | Over 22; 100 |
| 40 to 110% after the crash, redrawn every 0.7 s | 40 | 9.3; 80 | 9.0; 84 |
| | 50 | **18.2**; 87 | 9.1; 74 |
| | 70 | **18.1**; 65 | 9.9; 64 |
| | 80 | **Over 22**; 68 | **10.9**; 59 |
| | 100 | **Over 22**; 52 | **13.9**; 46 |

The row of 70% is the fourth round's case, and the seventh is probably run 17's. A replica that is slower after its start than before still misses the 10 s above 70% of the capacity, because it has then missed more than it can apply.

A deadline of 8.5 s sealed up to two points more, and left too little margin for the last rows. My first version judged an absent voter by its capacity against the load's rate. That waited for a replica that had already been out of
service, and sealed 50% in the tenth row. A least share of 0.2 during the absence gave 2,144 answers a second where `TestThrottledLeaderAnswersTheWritesThatItCommits` needs 3,200, so it stays a quarter.

## A return beside saturated disks

**Problem.** In [run 25](whole-book-with-packs.md#what-stands-in-the-way-now), with every pack on every replica, the killed leader served after 19.6 s. Its attempts to get its packs failed 11 times, because its writer's queue was full.

Its disk was intact, so it should not have needed any pack. Reading the code showed three causes:

1. It waited until it, or three other voters, had *every* pack. It had missed about 3 GB. Near the disks' limit the others lack packs too, since a full queue refuses the copies beyond a majority.
2. A full queue refused the copies that a completion waits for, from half of the size that new packs may fill.
3. Such a local failure also cancelled the requests to the other voters. The next attempt then asked for a later index.

I had recorded that the log took 14.5 s of that return, and blamed the pacing. But the log line measured up to the start of the *last* attempt, so those 14.5 s included all 11 failures, with a pause of 250 ms after each. How long the log
took is unknown. The line now counts from the first attempt.

| Option | Outcome |
|---|---|
| Needed packs precede new ones on the returning replica | Not built. 3 GB take 7 s at the disk's 415 MB/s, after the log. |
| The leader's pacing follows that disk | Not built. It would slow the cluster for copies that nothing needs. |
| Serve at once after a restart with an intact disk | Unsafe: a replica cannot tell an old disk image from an intact one. |
| Count the holders of each pack (chosen) | No pack is written. |
| A full queue still takes an awaited copy (chosen too) | It is for a lost disk, a silent voter, or a membership change. Such copies get at least one write in each group, and a round has at most 8 MiB of them. |

Each voter now answers with an *inventory*: it checks its files and follows the table as for a completion, and lists what it lacks. The replica serves once each pack is on its own disk or on a majority. That is the rule that the simulation's oracle has always checked.
Each pack was on a majority at its seal, so after a restart with an intact disk the inventories of all voters suffice, whatever the disks' load. With a silent voter or a lost disk they may not, and the completions then run as before.

`TestRestartedReplicaIsReadyWhileEveryWriteQueueIsFullAndEveryVoterLacksPacks` blocks the writes of three real stores and fills their queues. Before the change it failed with run 25's error in three runs of three. The rule itself is compared with a direct count for all 31,250
combinations of six replicas and two packs. 120 seeds of the packs' simulation passed, and it catches an inventory that omits its missing packs.

## What the crash costs at 65,000 claims a second

**Question.** In run 24, through the archive, the rate fell from about 65,000 to 33,000 to 56,000 while the leader was down, and to 17,000 to 31,000 during its return. Does the pacing slow the log more than the deadline needs? Is the log's transfer the limit? Why are four replicas slower than five?

The simulation offered 65,000 claims a second from 24,000 borrowers, on links of 350 MB/s, and kept the leader down for 13 s. Its entries are larger for each claim than the book's, so I tripled the retained log; otherwise the rows from 130,000 on took a snapshot. Each row is seed 1.

| Apply, claims a second | The returning replica's share of that | It serves after, s | Mean of the 25 s from the crash | Lowest second |
|---|---|---|---|---|
| 98,000, as in the runs | 100% | 7.9 | 40,800 | 16,000 |
| 130,000 | 100% | 7.9 | 51,500 | 20,000 |
| 160,000 | 100% | 7.5 | 55,800 | 24,000 |
| 200,000 | 100% | 7.1 | 60,500 | 30,000 |
| 98,000 | 70% | **10.3** | 31,600 | 13,000 |
| 130,000 | 70% | 8.6 | 40,000 | 17,000 |
| 160,000 | 70% | 7.9 | 45,800 | 22,000 |
| 200,000 | 70% | 8.1 | 54,800 | 27,000 |

The first row has run 24's shape: 64,000 for five seconds, then 54,000, 37,000 and 25,000, and 16,000 to 34,000 until the replica serves.

- **The pacing wastes little.** From the crash until the replica served, the log took 731,000 claims. It can apply 774,000 in those 7.9 s, and must also replay some. The other 5% are 0.7 s of the load.
- **The transfer is no limit at that speed.** The replica had copied what it missed within about a second, and applied 92,000 to 98,000 in every second after the first. From 160,000 on, its last two seconds waited for the leader's link, at 128,000 a second, but the leader no longer throttled by then.
- **Four replicas are not slower in the simulation.** The limit during an absence begins in the sixth second, once the missed log nears the budget. That accounts for run 24's fall to 33,000. The simulation has no processors, so it cannot show the cost of the fifth replica's reads moving to the others.

So I changed nothing, and the faults that I had expected were not there. A deadline of 9 s would gain 1.5 s of the book's 41, but the runs served after 5.9 to 9.6 s with a deadline of 8. Spending the budget earlier admits no more claims in all, and the rows of 70% show
that there is no margin for it. **Only a faster apply lowers the cost:** from 98,000 to 130,000 it falls from 9.3 s of the load to 5.2.

One weakness remains. The budget uses the capacity that a replica showed with small batches, which was about 60% of the true one in the row of 200,000. An apply that gains mostly in large batches would therefore be throttled too early during the absence.
