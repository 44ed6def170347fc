# A workload for the whole book

## Problem

The main job had never run at its stated size, and the workloads that stood for it were easier than the job:

| `end-to-end` and `capacity` | The job |
|---|---|
| 256 accounts and unconditional seals, on which apply takes 16.5 µs | An account for each borrower and conditional seals: 50 to 54 µs |
| About 10M distinct members, which caches hold | About 304M |
| `ClaimScope`, which plans nothing | `ClaimHistory`, the call of `bcr claim submit` |
| Verdicts on recent claims, for which `UNKNOWN` can be right | One verdict for each claim, after it has settled |
| Each harness checks alone, skips wallets that another used, and takes up to 300 s | One report that skips nothing, in less time than the load |

Unless they name separate machines, the figures below come from 5 cores of a machine whose load average was 50 to 480. CPU times there
varied twofold between equal runs. Each is one run.

## The oracle

I expected to divide the scan of 3B events among the generators. A first measurement changed that: the simulated chain yields an event in 95 ns.

| Option | Result | Decision |
|---|---|---|
| Each generator scans a range of heights, and plans within it | Not built. No claim would span the chain, and the book would depend on the number of generators. | Rejected |
| Each scans a range, and they exchange the lists by wallet | Not built. It would save about 2 minutes, and move 2 GB between machines. | Rejected |
| `ScanBlocks`, which keeps 16 bytes for a position | About 15 GB for the estimated 0.9B matches, and twice that while it merges | Rejected |
| Every machine scans everything, and keeps only heights, as varint deltas | 860 s of CPU and 8.5 GB; 138 s on a separate machine of 8 cores. The book has 96 MB. | Chosen |

I had estimated 420 s of CPU from the 95 ns. I did not profile the rest, which is matching, the map of 2M wallets, and 2M keys.

Heights suffice, because a range of heights and a count define a claim. The checker reads the one block that it needs to verify an omission or a verdict's event.

## Distinct members

The old filter has two terms, and its 10,000-member claims would have fallen on a few exchange wallets. The new one has the transfers of 8 tokens,
with one slot for each, so an event matches only one wallet. Ranges on one wallet are disjoint. No event is then in two claims, no claim covers another's
range, which would make the client skip it, and no claim proves the event that a false one omits, which would make the client refuse to sign.

Claims are assigned from the largest down, to a wallet with the fewest claims that still has enough blocks. They lie at random places in its history,
because consecutive ranges would load only the first heights. The full book has 305,633,366 members, 40,103 false claims and 1,967,624 wallets, with at most 111 claims on one.
It lacks the standard mix's Zipf repeats among empty claims: a second claim on a covered range would not be sealed.

## False claims

| Option | Cost | Decision |
|---|---|---|
| Prove and sign them beforehand, as `end-to-end` does | They would bypass `ClaimHistory`, and hold about 1.2 GB | Rejected |
| Prove them in the generator, from the chain | Estimated at 110 µs for each claim of the book | Rejected |
| A lying source that joins a real source's proofs before and after the omitted block | 10 µs for each claim of the book, on separate machines | Chosen |

## Funding

A replica accepts 100 transfers a second from a host, after a burst of 10,000. So one host would need 65 minutes for 2M accounts on five replicas, and the quota is right.
The accounts are in genesis instead, which `book fund` writes in 5 to 10 s. That has two costs:

- A replica restarted in 12 s instead of 1 s, and took 8 s more on separate machines. Here, decoding the 112 MB took 6.7 s of CPU, and each fingerprint 4.8 s. A crash of 10 s therefore lasts about 18.
- I assumed that only replicas need the balances. A gateway with the small file is refused as a peer, clients bypass it without an error, and the run passed.
  A generator now requires ready gateways, and the report requires that they carried 90% of the claims.

## Seeing settlements

If each generator followed the decision feed during the load, the replicas would send every claim once more for each generator. A generator instead polls the oldest open claim every 50 ms,
and the commit index and watermarks every 20 ms. The report later reads the commit index of each settlement from the feed, and takes the time at which that generator first saw it. So sweep, refute and
settle have a resolution of 20 ms plus one read, and need no agreement between clocks. A refutation's latency is understated if its seal's commit was seen late.

## The check

| Option | Result |
|---|---|
| `ListClaims` in pages | 52 and 47 s at full size on separate machines, after loads of 194 and 190 s. It spells out each filter, whose decoding and comparison took 116 µs. |
| The decision feed, in 160 ranges from all replicas (chosen) | 41 µs for a claim. It also shows a second seal or settlement. |

My first guess for a slow check of 50,000 claims was the filter alone. After that change it still took 25 s of CPU: 82% was the audit, which generated a block for each of 300,000 sampled members.
That cost is constant, so it dominates only small books, for which the check can exceed the load. Members in one block now share the read.

## Capacity limits

A run fails if a refutation takes over 2 s, a watcher is 5 s behind, or a running replica is out of service for 10 s. The last two are choices: a replica disconnects a subscriber at 5 s,
and 10 s is the window. Tests assert these on made-up samples, and never on a real run.

## First results

On 24 separate machines, with the first version of the check, the whole book took 194 s, or 10,314 claims a second, and every answer was right. The run failed its capacity checks:
the restarted leader needed 69 s to return to service, and one process of watchers fell 6.3 s behind.

| CPU time of one generator for a claim, in that run | µs |
|---|---|
| The client, HTTP, TLS and the runtime | 979 |
| Polls of the registry, replicas and watchers | 20 |
| Records, keys and scheduling | 11 |
| False claims | 10 |

The four generators averaged 898 µs, against a target of 150. The harness's own code is 4% of that, so the gap is in the client. The profile is flat: system calls 9%, allocation 12%, scheduling 8%, signing 5%.
The wrapper around the sources adds one goroutine to each proof, which the first row includes.

With 50,000 claims and 1M blocks on 5 shared cores, every answer was right at 390 to 1,190 claims a second. With 300 watchers and TLS there, the watchers stalled in three runs of three, and in two had not
recovered 2 and 11 minutes after the load. I guessed a storm of TLS handshakes. Profiles of the run that recovered show none; they show late watchers reading each refuted claim for evidence. The cause is unknown.

## Two defects of the older workloads

Each watcher got the source's index twice, so it counted every claim twice. Earlier figures for the watchers' CPU time are too high by up to that factor.
The fault `lossy_index` added its index beside a correct one, and so tested nothing. With it fixed, a run with 8 faulty watchers of 10 refuted all 94 false claims.

The two tests of 20 large blocks asserted a rate. They now have 3 blocks, allow an hour of lag and `STREAM_BEHIND`, and pass on four cores beside 24 busy loops. The longer lag alone was not enough there.
`BenchmarkLargeBlocksInRealTime` has the earlier cases with all of their assertions, and CI runs it. A harness workload would have had to repeat that code.
