# EVM backfill

A source and each attestor read about 56 blocks a second from an endpoint 50 ms away: 8 fetches at once, two serial calls each,
and most of the CPU in `encoding/json`. The target is 1,000 on 8 cores, which allows 8 ms of CPU a block and needs at least 100
blocks in flight.

`BenchmarkBackfill` serves a chain that repeats the receipts of four mainnet blocks (a mean of 214 receipts and 480 logs). These are single
runs with `GOMAXPROCS=8` on a busy machine; docs/performance.md has the current figures.

| Option | Result |
|---|---|
| 32 batches of 8 calls, JSON receipts, a faster JSON decoder | 638 blocks/s, bound by CPU |
| The same with `debug_getRawReceipts` (chosen) | 1,258 blocks/s; Keccak is the largest cost |
| A whole source build on top of that | 806 blocks/s at first, because it stored, read and hashed each block again |
| Headers and receipts in one batch | Not built: it saves a round trip, but asks for the receipts of empty blocks, which pruned nodes refuse |
| go-ethereum's `rpc.Client` with batches | Not built: it scans each response several times. The benchmark's `ethclient` rows show its cost. |

Both receipt forms become consensus bytes, and the logs are decoded from the bytes that were hashed. So no list of types is needed, and a
type that JSON cannot reproduce still works through raw receipts.

Concurrency follows TCP's rule. A batch that fails is fetched again in halves, which finds the block at fault.

Two mistakes, both found by the test that bounds an endpoint's refusals at 120 for 1,200 blocks. The batch size was read once for a range
of 1,024 blocks (276 refusals). Then a slow batch of 8 could raise the size that a batch of 2 had just lowered (122).

## Endpoints with limits

The batch size first shrank only after an error that did not look transient, and never grew. But public endpoints refuse a large batch
with HTTP 500, a rate-limit code or a closed connection. Now only success counts: a size that has not succeeded is halved at its first
failure, without counting as overload, and a single batch of one more block probes upwards, at intervals that double while it is refused.

A concurrency window cannot express a rate below one batch for each round trip, so under a rate limit the backfill alternated between
bursts and backoff. A pacer now spaces calls at 0.9 of the accepted rate after a refusal, and raises that slowly, then ever faster.

`BenchmarkLimitedEndpoint`, with a mock 50 ms away: blocks/s as the range of three runs, and in brackets the slowest 2 s of any run.
The runs wait on the mock's timers, and shared a busy machine. The first three rows are the batch size's gain, and the others the pacer's.

| Endpoint | v0.3.0 | Now |
|---|---|---|
| At most 3 calls, refused by HTTP 500, -32007 or a closed connection | 46 to 49 | 817 to 824 |
| The same by -32600 | 506 to 510 | 817 to 824 |
| Three failures | 317 to 318 | 1,956 to 1,989 |
| Token bucket for 200 blocks/s | 188 to 189 (140) | 202 to 203 (177), with the initial burst |
| Token bucket for 25 | 22 to 23 (22) | 25 (22) |
| 200 in each second | 140 to 144 (38) | 187 to 189 (171) |
| 25 in each second | Retries exhausted | 22 to 23 (2) |
| 200 in each second, and a 1 s ban after a refusal | 85 to 99 (3) | 151 to 155 (60) |
| 25 with that ban | Retries exhausted | 17 to 19 (7) in two runs. The third exhausted its retries, after which a source resumes in 1 s. |
| No limit | 2,032 to 2,038 | 2,063 to 2,069 |

The first pacer (f290e06) doubled its growth every second instead of every two, and allowed a burst of two batches. It reached the limit more
often, which cost little without a ban (192 for 200 in each second), but gave 132 with one.
