# The simulated chain

## Problem

Three billion events must be computed, not stored, and each is computed at least twice in a build. The traffic must not
flatter the index, the head must stay near the wall clock so that `max_age` works, and an attested block must never change.

## Time

| Option | For | Against |
|---|---|---|
| Stamp a live block when the source produces it | No catch-up after downtime; the interval can change between runs | A block depends on stored state. A source restored from an old disk stamps the same heights differently, signs them, and freezes the registry. |
| Store a (height, time) anchor at each start | The same, and blocks stay computable | The same failure with an old disk |
| **Timestamp = genesis time + height × interval** | A block is a pure function; the harness's oracle gets exact timestamps | A restart computes the blocks of the downtime (86,400 a day), and the interval is fixed |

The first two were rejected on paper and not built. Extra events remain stored state. `signed.json` and a comparison of
the head block at start guard them, except when the whole directory is rolled back to before they were added.

## Generator

A transaction is drawn from a table of event layouts. Addresses are derived from (seed, class, rank) by SplitMix64, so
there is no 40 MB address table to miss the cache in. A Zipf draw interpolates in 1,024 quantiles. The first version
measured 78 to 88 ns an event without allocation (`BenchmarkReadBlock`, busy machine), inside the goal of 100 ns, so
no other sampler was tried.

Choices that cost the index space, kept on purpose:

- Wallets and contracts are drawn independently, which spreads a wallet over more keys than its habits would.
- Uniswap v3 prices lie in [2^96, 2^160), and NFT ids are small topics. Both are indexed as if they were addresses.

The small preset has 1,476,497 events: 42,381 with more than 256 data bytes, at most 10,201 in a block, 97.4% from 1% of
the contracts, and liquidations of 7,117 wallets.

By calculation, Zipf activity alone gives the busiest wallet about 8,000 events in its busiest term on that preset, too
few for a full claim. Raising the exponent would have thinned the tail and flattered the index, so four exchange wallets
were added instead. The lending markets are listed in the generator although package `policy` has them too: a policy
gains markets, and that must not change old blocks. `TestOutputIsFrozen` pins the digest of the small chain.

## The default shape

2% of blocks are empty, and 1 in 2,000 has up to 140 times the mean of 75 events. 1% of the 800,000 contracts emit about 97% of the
events, and application events have up to 2 KiB of data. The four busiest wallets also send an exchange's withdrawals. At most 1% of
transactions are liquidations, so a short chain reaches only some of the 3% of wallets that can be liquidated.
