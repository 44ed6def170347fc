# Dividing a source among machines

## Problem

The `full` chain took 46 GB and 11 minutes on 32 cores, and the machines for the whole book have 8 cores and 25 GB of disk. `--shard` divided only
the index: every shard read every block, and kept 29 GB of tables and headers. Proofs need data by height, and counts need it by wallet.

## Options

Calls between shards are for one claim of the standard mix on 8 shards, before batching. They are arithmetic, for members spread over the whole chain.
The first three were not built.

| Division | Calls: empty claim; mean | Why not |
|---|---|---|
| Everything by height | 7; 7 | A count is a sum over all shards, also for each remote watcher. A forwarded listing cost about 0.5 ms of CPU on the busy machine, so an empty claim would cost 3.5 ms. |
| The same, with a filter of each shard's wallets | 7; 7 | The filter excludes nothing. The rarest of 2M wallets has about 100 events, so it is on every shard. A filter of (wallet, contract, topic) would be a copy of the index's key filters on each shard, and would change with every block. |
| Everything by wallet, with stored proofs | 0.9; 0.9 | 1.8 subjects an event and 220 bytes of hashes for each are 1.2 TB. |
| Index by wallet, every shard scans every block | 0.9; 2.3 | Today's `--shard`. Each shard would fetch 450 GB of blocks. |
| **Index by wallet with a shuffle, the rest by height** | 0.9; 2.3 (3.6 on 16 shards) | |

A proof crosses the network once more than before. On the cluster that was 43 kB a claim between shards, beside 33 kB to the client.

**Stripes or ranges.** Contiguous ranges would send a claim with a short range to one shard. But borrowers claim their whole history, a new range
needs a new machine, and the head would load one shard. Stripes of 8,192 blocks are one unit of the index build, and a subtree of the header log.

**No coordinator.** One process for the head would have needed a protocol for checkpoints, suspension and failover. Instead every shard holds the last
one or two stripes whoever owns them, and runs the unchanged loop of a source. The price is that each reads every new block. A shard that was down
for longer takes the missed stripes from their owners.

**Headers.** A shard keeps the whole tree above tiles of 16 headers (4.5 of 81 bytes a block) and the last two tiles of each stripe. So it builds any
recent checkpoint alone, and verifies each header that it fetches. Importing whole headers would have been simpler, but is 2.9 GB for each shard at any count.
The files keep their layout and are sparse, so that a reader never meets a deleted file.

## The shuffle, and who may feed a shard

An owner scans a stripe once, splits the postings into a small segment for each shard, and keeps those in memory until they are fetched. Shards only pull, from
the operator's list, so there is no endpoint that accepts data and nothing new to authenticate. A request names the stripe's hash, so postings of another
chain are refused. Their completeness cannot be proven without the blocks, so the shards are one trust domain.

The spool has no backpressure. Waiting for the slowest shard needs a rule for one that is absent, and can deadlock when a restarted one asks for a stripe that is gone.
A miss only costs another scan, for that shard alone.

| `full` chain, 8 machines of 8 cores, TLS, 7f4180d6, one run | Shards 1 to 7 | Shard 0 |
|---|---|---|
| Ready after | 174 to 205 s | 353 s |
| Of that, the scan; the last merge (shard 3; shard 0) | 125 s; 10 s | 218 s; 87 s |
| CPU time (shards 1 and 3; shard 0), including some serving | 1,055 s; 1,142 s | 1,663 s |
| Received | 9 to 11 GB | 19 GB |
| Disk, with the tables of format 1 | from 5.3 GB | 7.4 GB |

With the tables of format 2, a second build took 233 to 263 s, and 345 s on shard 0.

The 7,700 s of CPU of an undivided build would take 120 s on 64 cores. Shard 0 is the long tail, because it has the lists without a wallet, which are 35% of all
postings. Spreading those would make a series claim's count a sum over shards with different checkpoints, and change the meaning of existing shard
directories. It was left, since the target was 10 minutes. Four responses to shard 0 also broke off while it was saturated, and were scanned again.

On 16 shards, shard 0 took 342 s and the others 190 s. Its log showed that half of the difference was idle time: for 72 s of its last merge, it waited for one worker that had the list of a busy token, which had started in
hash order. A merge now starts the longest partitions first. Encoding shard 0 of the `medium` chain again on 4 busy cores (`./internal/index/encode`, `Merge`) went from 2.7, 2.7 and 2.3 s to 2.6, 1.8 and 1.7 s.
On the cluster, the two replicas of shard 0 of 8 then took about 293 and 388 s, and shard 1 took 212 s. So that run shows no gain beyond the differences between its hosts.

Eight machines copied the index at 50 MB/s each, because all took the same shard at the same time. A download now takes six shards at once. Shard 0's link still bounds it, at about 20 s for each machine that copies (arithmetic).

The spool keeps a stripe's runs for one replica of each shard. A second row of replicas that preferred the first row would have every stripe scanned again for each shard, so each row lists itself first.

## Calls between shards

The Go client now [avoids these calls](claim-parts.md).

Eight shards of the `medium` chain shared 5 cores with 512 callers (`BenchmarkRunningSource`), at load averages of 67 to 220. The figures are µs of CPU for a claim of the standard mix, summed over
the shards. The machine's load changed them by a factor of 2, so only neighbors in one run compare.

| Change | Before | After |
|---|---|---|
| Small listings and proofs share a call | 1,852; 2,207; 2,516 | 1,594; 1,822; 2,747 |
| The client calls the wallet's shard, one claim a request | 3,293; 2,947; 2,860 | 2,529; 2,419; 2,369 |
| The same, with the client's batches | 2,181; 2,999; 2,216 | 1,798; 2,140; 1,754 |
| A client's batch runs all its 32 claims at once, not 16 (not kept) | 2,181; 2,999; 2,216 | 2,545; 3,472; 1,594 |

The batcher has no timer: queries wait only while an earlier call is in progress. It gains less than expected, 14 to 17% in two runs and nothing in the third, because 512 claims spread over 56 pairs of shards.

Wrong guess: that routing by the client would be cancelled out by its smaller batches. It gained 18 to 29% (4 to 22% in the runs of the last row), and halved the median latency. The client learns the shards only from its most
preferred source, as hashes of URLs that it already has. If any source could name itself, a fallback could take every claim and omit an event.

On the cluster, large claims held all 128 slots of a shard while they waited for the others, and empty claims then took 1.4 s at p99. Batches of small claims now have slots of their own, and the next run had 0.76 s.

In that run, most listings still came from other shards, although the generators routed by wallet. The likely cause, not confirmed: each refusal of a large claim demotes its shard, and the client orders
sources by their remaining demotion first. Under overload that defeats the routing.

## Faults

Three shards with a replica each built 400,000 blocks through 14 `kill -9` at random. `bcr index verify` passed on a download of the result. Then 60,000 claims all succeeded while one replica was paused and another killed.

## One checkpoint for a count

Watchers compare the checkpoint of a count with the registry's, and a response has only one. Shards are a block apart for some milliseconds of each second.
Failing the odd ones would have been simple, but would make a forwarded batch fail at random. So the forwarding shard proves that the other's
checkpoint is of its own chain, from its log or by the other's header proof, and names its own.

Listings first had no such check, on the wrong assumption that a shard on a fork is no worse than an undivided source on one. An independent test showed the difference: every correct shard then
returned 0 of 25 members for that shard's wallets, so failover did not help. Each forwarded listing now names its checkpoint, and needs the same proof. A client that calls the forked shard itself
still gets that chain's members until the shard's comparison with the registry suspends it, as from any source.

## A watcher's local index

Merging the downloaded shards into one segment would give watchers the fastest counts. But the shards end their segments at different heights, the merge needs
inputs and output together (37 GB) unless it punches holes in them, and it re-encodes every record. A directory of shards needs no new format, and each part keeps the
checks of an ordinary index. The cost is that `verify` reads every block once for each shard.

## EVM chains

Only parent hashes show that an old block is final, so a shard still fetches every header, and skips only receipts. A first sketch decided again, when a block was
stored, whether it had been skipped. A prefetched range can outlive a change of that rule, and a skipped block would then have been stored as an empty one. A skipped
block now carries a mark, and its record declares an event that it lacks.
