# Bounded verdicts

[wallet-record.md](wallet-record.md) replaced the envelopes and their cache.

## Problem

A verdict read and named every claim of its chain. 365 renewals took it from 3.7 µs and 120 bytes to 237 µs and 25 kB, and
250,000 one-height claims by a stranger to 17 MB. A stranger chooses heights, filters, bonds and windows freely, and must never
turn a CLEAN into something else or lower `burn_if_refuted`.

## Options

| Option | Outcome |
|---|---|
| Merge spans of equal filter, bond and window in the state | Not built. A stranger who varies any of the three merges nothing. It also adds a random read at each seal and finalization, a migration, and splits inside apply. |
| A budget of keys for each verdict | Not built. In any order (bond, height, filter id) a stranger can sort ahead of the owner and turn CLEAN into UNKNOWN. By age, a stranger who comes first blocks the wallet permanently. |
| Refuse a wallet's claims past a limit | Not built: a stranger fills the limit. |
| Cache whole verdicts | Not built: the series changes them every second. |
| Merge in memory, for each policy filter and window, and follow the state's changes | Chosen. Exact for every pattern, with no stored key, read in apply or migration. The price is one linear scan after a cache miss. |

An *envelope* maps each height to the covering claim with the highest bond, so it serves every `min_bond`, and the burn is a
binary search over that minimum. It depends only on the set of claims, so replicas with different caches name the same claims.

Claims that cover only some of a policy's terms need one envelope for each class of terms, which a stranger could multiply to
gigabytes. Only the oldest 262,144 / terms of them count. A new claim never displaces one, and a claim with all the terms always counts.

## Steps

`go test ./internal/registry/verdict -run '^$' -bench 'Renewals|ThirdPartyClaims' -cpu 4 -v`, single runs on 32 shared cores at a load of
15 to 100. The wallet has 250,000 claims.

| Step | Repeated verdict | With a new claim before each | First verdict |
|---|---|---|---|
| One array with skew-binary jump links (8618aa0) | at most 40 µs | about 45 ms | 110 to 820 ms |
| Blocks of 512 segments, shared between versions | 7 to 25 µs | 0.05 to 0.2 ms, seal included | the same |
| A goroutine summarizes the wallet of 1 in 512 span changes | the same | the same | 0.8 to 1.8 ms |

With 250,000 different filters a repeated verdict takes 0.4 to 0.7 ms. One claim takes 5.9 µs and 366 renewals 7.8 µs, or 0.5 ms
on a miss. A wallet of 12 claims is not cached and takes 16 µs. A wallet of one claim among 2M spends about 12% of its time on
envelopes, and 80% in the seek.

The scan remains after a restart, an eviction, an unfreeze or the loss of a claim, and for a new policy. A stranger can force it
by refuting their own claim. Only one large scan runs at a time, and requests wait for it without a worker.

## Failures and wrong guesses

- I guessed 5 ms for copying the array on each change; it took 45.
- The first block shortcuts could end in a segment that the next block supersedes. The model test has too few claims for a second
  block and missed it; `TestEnvelopeOfManyBlocksMatchesAnArrayOfHeights` found it.
- The model's independent steps gave 1 unswept tail in 5,240 verdicts. A composite step raised that to 1 in 60.
- Each class of terms first ended its gaps at its own height under a timestamp target. The black-box checker caught that.
- A checkpoint has no timestamp, and a replica's headers can lag. The head's age is therefore that of the last swept block.

## The head

Requiring the latest head would make every wallet PENDING from each checkpoint until its sweep. A replica therefore keeps the heads
that its linearizable reads saw, makes one such read every 250 ms, and requires the oldest head within `max_lag`.

## A whole book

`BenchmarkCurrentVerdicts` with 2M wallets.

**Memory.** Replicas were 2.0 GiB resident before their first verdict, with a Go heap of 37 MiB. I guessed the mapped header table; it was
glibc. The scan for missing bodies at startup passes 33M claims through the block cache, and each thread's arena keeps what it once
held. Two arenas leave 0.7 GiB (0.9 after the books). Batches took 10.6 s against 11.2 s on one 8-core virtual machine, with 300,000 series claims.

**Time.** A replica spent 45% of its CPU on seeks, mostly loading one block for each wallet, and 8 batches in flight kept only 3 of its
cores busy. `bcr verdict --wallets` on that machine, shared with five replicas, in six alternating runs:

| Variant | Median | Range |
|---|---|---|
| Book order, 8 batches in flight | 16.8 s | 15.1 to 18.2 s |
| Address order | 16.2 s | 11.0 to 17.9 s |
| Address order, 16 batches in flight | 14.2 s | 11.3 to 16.1 s |

That version allocated each buffered row separately, which added 7 s of the command's CPU time. With one allocation for each batch
(2f87bf4), it gained nothing in two runs there. On 32 quiet cores it took 5.5, 5.5 and 7.0 s, against 4.8 s in book order with 16 batches
(one run; two others hit the time limit of the measurement). So only the 16 batches stay.

On those cores, after 31M series claims, batches took a median of 3.1 to 3.6 s with two arenas (0.8 to 0.9 GiB), and 2.9 s without the limit
(1.9 GiB; one run, with less steal time).
