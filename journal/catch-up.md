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
since it may need that replica for a majority. That is not built.

500 further runs of the random fault simulations passed, and reached every line of that code. With real processes on 4 busy cores, a leader that had missed 27 s at 2,500 claims a second served after 5.7 s. On
[separate machines](whole-book-with-packs.md#third-round-e3fc18be) the copy then took 2.8 to 8.4 s, and the replica served after 5.7 to 13.8 s.

## The return at 40,000 claims a second and more

**Question.** What limits the apply of a replica that returns under the whole book, and how much do its packs cost it? Four cores cannot offer that load, and have no links.
The smallest cluster that can has 5 replicas, 8 sources, 7 gateways, 7 generators and 3 machines with 12 watchers in all.
