# Batches between the upload and apply

## Problem

With packs, a claim's own bytes and checks are about half of a replica's CPU time. The rest is paid for each message, fsync and wake-up. On separate machines (commit d7e49ac1, about 14,000 claims a second):

- A gateway's packs had 50 kB and 12 claims, and each cost two calls and five writes with an fsync.
- The log's pacer took 8,000 *entries* a second for load. An entry had become a batch, so it never lengthened an interval, and a replica wrote its log 180 times a second.
- A gateway polled each replica 20 times a second.

Shares of the replicas' profiles in ten seconds of that run, in %:

| HTTP | Storing packs | Go's scheduler | Peer connections | Raft and its log | Apply and Pebble | Reads | Sweep feed | Gateways' batches | Rest |
|---|---|---|---|---|---|---|---|---|---|
| 16 | 11 | 11 | 11 | 10 | 13 | 9 | 6 | 5 | 8 |

## Changes

| Change | Before | Now |
|---|---|---|
| The pacer's measure of load | Entries | Bytes. From 4 to 12 MiB a second, the intervals of appends, forwards and reads grow threefold. |
| A verifier's interval between batches | 4 ms, or 12 after a batch of 8 | A third of the batches' latency, from 4 to 32 ms |
| A client's wait for a batch | 4 ms | Up to 12 ms, from 768 claims in progress |
| A multiplexed request | A second goroutine, and for each call a wake-up, a timer and two metric lookups | One goroutine, two timers |
| A gateway's polls of five replicas | 100 a second | 20, in turns. A replica that leaves a batch unanswered is still polled every 50 ms. |

The first four together, in `full-book` with 130,000 claims and 2,048 borrowers on 32 cores. The runs alternated. The host withheld 11 to 17% of the CPU time in all but the last run of the new build, so **only the
first two values of each cell compare**.

| | Before (52ceb7d9) | After (b2d21277) |
|---|---|---|
| Behind three gateways: five replicas, µs a claim | 1,396, 1,109, 923 | 799, 872, 677 |
| The gateways, µs | 694, 617, 522 | 494, 523, 453 |
| The source, which did not change, µs | 952, 741, 629 | 616, 736, 573 |
| Claims a second | 4,324, 4,715, 6,947 | 7,868, 6,237, 9,567 |
| Without gateways: five replicas, µs | 1,491, 1,413, 1,472 | 1,374, 1,380, 1,106 |
| Claims a second | 5,927, 6,529, 6,060 | 6,143, 6,103, 9,506 |

The source shows the machine's speed. Relative to it, the replicas behind gateways fell from 1.47, 1.50 and 1.47 to 1.30, 1.18 and 1.18, or by 17%. Without gateways they fell from 2.10, 2.04 and 2.08 to 1.97, 2.04 and 1.88, or by 5%.

Each by itself, with 50,000 claims and one gateway on six cores of a busy machine, at about 2,700 claims a second. The machine's speed varied by 40%, so system calls are the better measure.

| Build | Replicas' CPU time over the source's | Replicas' writes a claim | Gateway's writes a claim |
|---|---|---|---|
| All changes. At this rate the pacer is off. | 1.48, 1.66, 1.62 | 4.13, 3.96, 4.35 | 0.66, 0.68, 0.67 |
| The pacer from 0.5 MiB a second, so that it is fully on | 1.35, 1.53, 1.65 | 3.42, 3.63, 3.84 | 0.65, 0.67, 0.68 |
| The verifier's interval fixed at 4 ms | 1.59, 1.75, 1.72 | 4.15, 4.69, 4.13 | 0.80, 0.81, 0.81 |
| Fixed at 12 ms, which is what the earlier rule gave under load | 1.57, 1.64, 1.66 | 4.06, 4.56, 4.01 | 0.69, 0.71, 0.70 |
| The client's wait fixed at 4 ms | 1.64, 1.63, 1.64 | 4.22, 4.22, 4.05 | 0.69, 0.68, 0.68 |

So the pacer saves 12% of the replicas' writes, and the longer interval 17% of the gateway's. The client's wait and the step from 12 ms to the latency show nothing here: saturated cores already make batches large. Both are meant for many
generators and gateways that mostly wait, and were not measured there by themselves. Neither were the multiplexed request and the polls.

### On separate machines

One run of each, with other machines, borrowers and further changes in between. The profiles cover ten seconds.

| | d7e49ac1 | 198de90d |
|---|---|---|
| Claims a second, until the first generators finished | About 16,000 | About 30,000 |
| Mean size of a pack, kB | 50 | 172 |
| HTTP, the scheduler, peer writes, Raft and its log, in % of the replicas' profiles | 41 | 21 |
| Five replicas over the whole run; in the profiles, µs a claim | 950 | 820; 500 |
| Gateways, likewise | 660 | 820; 660 |

The gateways' time rose: they now relay the sweep feed (44 µs), and the unchanged signature took 97 µs, which shows slower machines. A gateway sends 20.1 kB of packs and 1.4 kB of seals for a claim.
Its commits took 240 ms at the median, and under 82 ms for 22% of the claims. So there is a queue behind the gateways. That run had no metric to tell whether it is the leader's slack for a replica that lost 54% of its CPU time, the
leader's window or the sweep's throttle. `bcr_raft_throttled_seconds_total` now counts the first two.

That replica went on receiving packs, which were up to half of its CPU time, while it lagged for a minute. Leaving it out was not built: it would fetch the same bytes from its peers later, and two such backlogs refuse claims.

## The leader's pacing

In `TestOnlyTheLeadersLinkLimitsTheLog`, links carry 350 MB/s, a round trip takes 2 ms, an fsync 5 ms, and a claim about 1 kB. Of 100,000 claims offered a second, five replicas commit 81,000 and seven 54,000. Both fill the leader's link.
The earlier limit of 58,000 came from one entry for each claim. From an idle log, the window needs over a second to reach such rates.

## What failed, or was not built

- **The pacer from 1 MiB a second** failed `TestLeaderWithSaturatedLinkHandsOver`. A leader of three with a link of 20 Mbit/s settled at a rate at which it still credits the clock, so nobody deposed it. Of 30 seeds, that happened in 15,
  against 4 from 3 MiB, 3 from 4 MiB and 1 without the pacer. The test's own seeds pass at 4 MiB, but the weakness is older than the pacer, and is now somewhat more likely.
  Longer runs later showed that such a leader does hand over, after 48 s: in seeds 12, 23 and 28 of 30, and in 10 of 30 without the test's refutations. The cause of that duration was not examined.
  [leader-credit.md](leader-credit.md#a-saturated-link-that-keeps-the-clock-running) has the cause and the fix.
- **Profile-guided optimization** (ede2533d). Beside the three runs above, the replicas took 936, 863 and 666 µs, and the gateways 551, 532 and 450. That is within their spread.
- **A tighter encoding of positions** was only estimated. A position has 4 bytes and about 2.7 of entropy, so a claim would lose 200 of its 920 bytes in the log. At the machines' 7.5 s for a GB sent and received, over six hops, and with the
  disks, that is about 12 µs. It would change a public format, and the leader's link already allows the targets.
- **Generated codecs for the outcomes** would save a gateway about 3 µs, and would add generated code to the public API's package.
- **Skipping the slowest replica.** Clients and gateways choose the one with the fewest calls in flight, so one that is five times slower raises their mean latency by about a fifth. More borrowers make up for that. It was [built later](slow-replicas.md), for that replica's sake.

## What stands in the way

| µs a claim | Target | Best run on 32 cores | Bytes alone, on the separate machines |
|---|---|---|---|
| Five replicas | 350 | 677 | 135: five copies of 4.3 kB of packs, and the log, received at 4.5 s and sent at 3 s a GB |
| Gateways | 200 | 453 | 220: 34 kB of proofs received, and five copies of the pack sent |

A gateway cannot meet its target there while proofs have that size. On 32 cores, proofs are 51% of its time and the signature 18%. No part of the replicas' time exceeds 12%: the feed, apply, HTTP, the scheduler and storing packs lead.
All roles together take 2,730 µs, so 32 cores allow 11,700 claims a second.
