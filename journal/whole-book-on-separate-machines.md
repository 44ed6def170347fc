# The whole book on separate machines

## Question

How long does the whole book take on the full chain when each role has its own machines, and which stage sets that time? One machine cannot say:
its roles compete for the same cores, and it has no links. The smallest cluster that answers it has five replicas, and just enough sources, gateways, watchers and generators
that none of them is the limit at 15,000 claims a second.

## Method

24 virtual machines of 8 cores, 32 GB and 24 GB of free disk: 5 replicas, 8 shards of the source, 3 gateways, 4 machines of 75 watchers with a local index, and 4 generators.
They share their hosts, and their traffic passes through a tunnel that uses their own cores. `scripts/prepare-book-hosts` and `scripts/run-book-host` ran `workloads/full-book.json`:
2M claims from 2M accounts with 305,633,366 distinct members, 40,103 of the claims false, on 40M blocks. The leader is killed at 45 s and started again at 55 s.
Each figure is one run. Runs 1 and 2 shared one set of machines, and runs 3 and 4 another, so a difference between those pairs includes that of the machines.

**The baseline for later runs is commit 1367234e**, runs 3 and 4. It precedes the fix of a shard on a fork (0158db23), which none of these runs could reach.

## Runs

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Commit | about 705a3c16 to 440e330c | the same | 1367234e | 1367234e |
| Concurrent borrowers | 4,096 | 12,288 | 4,096 | 4,096 |
| Sources | First load | Second load | First load; each read 4 to 6 GB from disk | Second load |
| **Time, less one window** | 194 s | 190 s | 221 s | **174 s** |
| Claims a second | 10,314 | 10,509 | 9,030 | **11,488** |
| Members a second | 1.58M | 1.61M | 1.38M | 1.76M |
| Wrong claims, verdicts or balances | 0 | 0 | 0 | 0 |
| Slowest refutation (at most 2 s) | 0.62 s | 1.34 s | **3.02 s** | 1.55 s |
| The killed replica serves after it answers (at most 10 s) | **69 s** | **96 s** | **21 s** | **65 s** |
| Longest outage of a replica without a fault (at most 10 s) | 6 s | 4 s | **42 s** | 9 s |
| Largest lag of a watcher (at most 5 s) | **6.3 s** | **30 s** | 1.3 s | 1.5 s |
| Slowest seal | 10 s | 19 s | 97 s | 4.8 s |
| The check | 52 s | 47 s | 32 s | 29 s |

**No run counts as capacity**, because in each the restarted replica stayed out of service. The programs of runs 1 and 2 were built while the branch was moving, so their commit is not exact.
At the end of run 4, the open claims and unread verdicts drained in 10.6 s, which is one window, and the watchers' 1,216 uncounted claims in 1.3 s.

## The limit

Measured on these machines: a disk writes 283 to 405 MB/s, and a link carries 180 to 391 MB/s at 3 to 4 s of CPU time a GB for the sender and 4 to 5 for the receiver.

| Resource | Least work | Least time |
|---|---|---|
| The three gateways' links | 69 GB of proofs, at 391 MB/s each | **59 s** |
| A replica's disk | The 10.5 GB of bodies and state that it holds at the end, written once at 283 MB/s | 37 s |
| The gateways' cores | 108 µs a claim, and 4 s a GB for receiving | 21 s |
| The sources' cores | 62 µs a claim, and 3 s a GB for sending | 5 s |

Run 4 took **2.9 times** the limit of this cluster, and 4.7 times that of its replicas, which more gateways would reach.

## Phases of run 4

With four generators, 90% of them is all of them.

| Phase | p50, ms | p99, ms | Half of the generators had finished, s | All, s |
|---|---|---|---|---|
| Plan | 38 | 265 | 171.5 | 172.8 |
| Prove; claims of 100 members or more | 55; 130 | 856; 1,529 | 171.9 | 173.4 |
| Omission check | 38 | 277 | 171.9 | 173.4 |
| Sign | 0.05 | 0.3 | 171.9 | 173.4 |
| Upload and verify, at the gateway | 1.9 | 183 | | |
| Commit, at the gateway | 107 | 536 | 172.1 | 173.5 |
| Sweep | 431 | 1,267 | 172.3 | 173.5 |
| Refute | 101 | 397 | 171.8 | 173.3 |
| Settle, beyond the window | 630 | 1,311 | 182.7 | 184.1 |
| Verdict | 38 | 280 | 182.7 | 184.1 |

The tail is 1.4 s of 174, and the replicas, gateways and watchers each finished within 1 s of one another. In run 3 the generators finished at 181, 218, 219 and 231 s. The last had 2,715 refusals by
overloaded sources and the first had 3, so the tail was that of retries that lost their turn.

## Machines in run 4

Mean share of each role's core time in %, until the last generator had finished. *Sending* is the programs' system time, the interrupts and the tunnel, so it includes the kernel's work for the disk.

| Role | Computing | Sending | Disk wait | Stolen by the host | Waiting | MB/s in; out | CPU µs a claim | Run 1 | Target |
|---|---|---|---|---|---|---|---|---|---|
| Replicas | 25 | 18 | 2 | 6 | 48 | 72; 75 | 1,230 | 1,470 | 350 |
| Sources | 21 | 14 | 0 | 16 | 49 | 49; 94 | 1,550 | 2,760 | 300 |
| Gateways | 16 | 12 | 0 | 11 | 62 | 125; 21 | 410 | 420 | 200 |
| Watchers, with their index's writer | 23 | 8 | 0 | 13 | 57 | 28; 1 | 790 | 930 | 120 |
| Generators | 15 | 15 | 0 | 8 | 62 | 97; 111 | 580 | 900 | 150 |

**Every machine mostly waits, and it waits for one thread.** Each replica's apply thread was busy for 76 to 86% of those 184 s, which include the last window: 70 to 79 µs a claim, or about 13,000 claims a second.
Three times the borrowers, in run 2, added 2% to the rate and only lengthened the queue before it. A linearizable read waits for the same thread, which is why a plan, an omission check and a verdict
each take 38 ms on a link of 2 ms. A replica's disk was busy for 25 to 30% of the time, writing 104 MB/s, and no replica sent over 100 MB/s.

That thread also causes the failed checks. The killed replica answers after 18 s, 8 of which go to reading 2M balances from its genesis file. It has then missed over 200,000 claims, and applies them
barely faster than new ones arrive. Slack in admission cannot meet 10 s: even with nothing admitted, that backlog takes 16 s. So the next step is apply without disk reads, and only then the links.

## Building the chain

| | Half of the shards | 7 of 8 | All |
|---|---|---|---|
| Before run 1 | 181 s | 205 s | 353 s |
| Before run 3, with larger tables for proofs | 246 s | 263 s | 345 s |

The last shard is last because it has more work: shard 0 also indexes every event for the scopes without a wallet, which doubles its index. A watcher's machine then copies the index in 170 to 290 s.

## Causes of the other missed targets

| Target | Cause |
|---|---|
| Source, 300 µs | [Hashing, generating the events and the calls between shards](proving-cost.md). A large claim also waits for its slowest shard. |
| A large proof in 0.5 s with half of the files uncached | In run 3 its p99 was 19 s, and the book ran at about 4,500 claims a second for 90 s. That is a queue behind [cold reads](uncached-proofs.md), on hosts that withheld up to 40% of the CPU time; a lone proof was not timed there. |
| Client, 150 µs | [TLS, HTTP and copies](client-cpu.md) of 35 kB of proofs, which each claim receives and sends again. |
| Gateway, 200 µs | Not worked on: packs replace its path to the replicas. |
| Watchers, 120 µs | [Lookups for the claims that have members](watcher-cost.md). |

## Wrong guesses

- I expected the leader's link to be the limit, as it was inferred to be at 15,000 claims a second with 256 accounts. With an account for each borrower, apply saturates first.
- I took the slow first 40 s of run 1 for cold page caches. Run 2 was warm and had slower seals in the same period, with 4.5% of the sources' time in TLS handshakes. Only run 3 was cold.
- I expected the watchers' lag to be a lack of processor time. Their machines were half idle; see [the backlog's pages](sweep-backlog.md).

The prototypes that preceded this work are in the history: f30c26c8 for apply, the proven set and the unit costs, and dcc3b277 for the first phase timings.
