# Promise check of lookbacks, summaries and shared outlines

A model that wrote none of the product read the code of [lookbacks](lookback.md), [summaries](summaries.md), outlines and the combined stream at f1f98a84, and then used them by the docs.

## Method

Three replicas, a source, a keeper and a watcher ran on a simulated chain with a block each 250 ms, so four blocks share each timestamp. 270 of 300 wallets had injected events: Aave and Compound liquidations,
and repayments by the borrower and by others, some twice in a block. A script knew only that list and the block interval. It asked a random replica for all verdicts, outlines and summaries under a random
lookback, with a tail, without one, or through a height, and computed each start and count itself. Claims overlapped, with a partial filter, a wider one and a lookback.

In all it compared 344,400 verdicts and outlines, and 172,200 summaries. 38 had an event in the start block, and 61 one block before it. A second script compared the last rows of three followers twice a second, 117,300 in all.

## Promises

| Promise | Combined with | Result |
|---|---|---|
| A lookback starts one block early, from the last covered block | Equal timestamps; a killed leader; an empty disk; deleted headers | Held |
| Without the start's header there is no `CLEAN` | A restored cluster whose source is down | Held: an error, while a verdict without a lookback gave `EVENTS_FOUND` |
| `--follow --lookback` reports each event, and its ageing out | A killed leader; a killed and resumed follower; a conflict of two sources and its unfreeze, with both kills | Held |
| Wallets that share an outline have the same verdict | All of the above | Held |
| A summary counts each event once, and no payment by a third party | Overlapping claims, a refuted claim, the unfreeze | Held |
| Late evidence ends completeness | Sweep threshold 0, a final false claim, and then claims with a partial filter, a lookback and the whole range | Held for one wallet with 34 events, at each step |
| A count is never smaller | Eviction and three emptied replicas; the archive away; then 3 of 4 packs deleted, truncated or altered | Held: 741 right answers and 339 `UNAVAILABLE`. A book wrote no file. |
| A count is a lower bound | A freeze | **[Finding 1](bug-frozen-registry-meets-lower-bound.md)** |
| A summary holds as of its date | A claim that ends early | **[Finding 2](bug-incomplete-summary-counts-too-far-back.md)** |
| No flag or file removes a pinned chain | One chain's genesis file or URL | **[Finding 3](bug-history-ignores-pinned-chains.md)** |
| A certificate verifies only for its lookback, form, wallet and chains | Another or no duration; a summary as a verdict and the reverse; altered tallies; parts that are missing, repeated, of another wallet or of the other chain | Held in the CLI and, for one chain, in TypeScript |
| Books are read as people save them, and text stays text | 55 variants with `--group-by`; formulas in cells and headers | Held: none changed a count, and each refusal named its cause |
| The combined stream and summaries hide no chain | Resumed cursors; a paused chain | Held: the stream said that it was not current, and the summary was `UNAVAILABLE` |
| Programs of a05afb7 keep working | Its cluster, upgraded in place: its CLI, and so its Go client; its TypeScript client with 12 pages of `GetHistory`; certificates of a wallet and a book | Held. Its `bcr history` printed the same, and today's adds only the first height. |

The runs with eviction had segments of 16 KiB for packs and 4 KiB for positions.

TypeScript's `checkBounds` gave `MET` for a liquidated wallet if its bound was misspelled or `undefined`. It now needs a bound.

## The first blocks of a certified lookback

A signer reads later than the proposer, so its start can be later, and it does not check the blocks between the two. The proposer's own read is linearizable, so the statement was true at that read, like any certificate.
A wrong clock does not change that, because the start follows from block timestamps, and the proposer searches from it. A proposer that lies could hide an event at the far end of the lookback, by backdating the verdict
within the certificate's maximum age. The trust model excludes that. This was read, and not tested.

## Left as it is

- "At least" also counts the one block before the lookback.
- `bcr history --wallets` without a bound gives `MET` for every complete row, whatever its count.
- During a freeze or without a header, the CLI retries for 15 s before it prints the error.

## Not checked

- The contracts, beyond their test of another duration. The explorer, the borrower's page, and real EVM chains.
- A lookback after an unfreeze while the archive is down, which was only read.
