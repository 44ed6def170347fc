# Scheduling in the source

## Problem

Proving a 10,000-member claim hashes thousands of blocks. An omission proof hashes one, but races a challenge window.
Both run in one process.

## Measurements

A source with `GOMAXPROCS=8` served the medium chain to 32 closed-loop clients that prepared claims of about 10,000
members over random ranges, and to one client that called `FindOmissions` every 5 ms. Runs lasted 4 s and alternated. The
32-core machine had a load average of 80 to 110, so only large differences count: with no claims at all, the omission's
p99 was 11 ms.

| Scheduling | Slowest omission proof | Claims a second | Peak resident memory |
|---|---|---|---|
| First comparison | | | |
| A goroutine for every task | 2,563, 4,156, 3,316 ms | 2.6, 1.9, 0.8 | 2.9, 2.9, 3.1 GB |
| Seven workers, claims in round-robin order | 115, 49, 118 ms | 2.2, 0, 8.0 | 1.5, 1.1, 1.6 GB |
| Second comparison | | | |
| Seven workers, claims in round-robin order | 45, 44, 45 ms | 8.0, 8.0, 8.0 | 1.6, 1.5, 2.0 GB |
| **Seven workers, large claims one after another** | 44, 28, 47 ms | 11.5, 14.2, 8.7 | 0.31, 0.31, 0.33 GB |

To repeat the variants at f61418b3, raise the worker count in `server.newService` or `maxSmallClaimTasks`. Round-robin is also
commit 907388c.

## Wrong guess

Round-robin was the first design, chosen so that a small claim never waits for a large one. But it finishes equal claims
all at once: with 128 clients none finished in 4 s, and every partial result stayed in memory. Part of its lower rate above
is this effect on a short run. Now only claims of up to 256 blocks bypass the queue. With 128 clients that gives 12.7
claims a second in 0.35 GB.

## A claim on its own goroutine

In `full-book` on one machine, a proof's p99 was 4 to 6 s, while its median was 40 ms. Only one large claim at a time started tasks, and each task of 0.3 ms woke a thread, for which that one goroutine then had to be scheduled
again on a saturated machine. We infer that this queue, and not the workers, limited the large claims: the closed loop's borrowers collected in it.

There are now as many slots for large claims as workers. A claim runs its tasks on its own goroutine, and divides only among slots that are idle, so a lone one still runs in parallel. Memory is bounded by the slots, and the others still wait in order.
A batch likewise runs on its handler's goroutine, and starts others only after 3 ms.

On the full chain and 32 cores, p99 fell from 4,041 to 551 ms, and the median rose from 48 to 71 (one run each). That includes [cheaper proofs](proving-cost.md#whole-runs), so the scheduling was not timed by itself there. On 4 cores that the whole cluster shared,
p99 fell from 8.4 to 8.7 s to between 2.6 and 4.2 s. It stays high wherever the source is the limit, because all waiting borrowers then wait for large claims.
