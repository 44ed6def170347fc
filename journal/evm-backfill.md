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

Concurrency follows TCP's rule. A batch that fails for any reason is fetched again block by block, which finds the block at fault and
shows whether the endpoint refused only the batch size or the raw method.

Two mistakes, both found by the test that bounds an endpoint's refusals at 120 for 1,200 blocks. The batch size was read once for a range
of 1,024 blocks (276 refusals). Then a slow batch of 8 could raise the size that a batch of 2 had just lowered (122).
