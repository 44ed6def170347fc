# Blocks that exceed one series claim

## Problem

In v0.3.0 a series skipped each block with over 2,000 matches. An independent check showed that anyone can cause 2,001 liquidations with 33M gas, in
a Morpho market of their own. From then on every wallet was `UNKNOWN` until it had a claim of its own for that block, and none of the liquidated wallets was `EVENTS_FOUND`.

## Options

Only the last one was built, so the others have no figures.

| Option | Why not, or why |
|---|---|
| Raise the cap of 4,000 matches | The cap bounds how long one seal occupies the apply thread, and so the delay of a refutation. A block may have 2^20 events, so any usable cap leaves a hole. |
| Divide the block by term or contract | One term is enough for the attack. |
| Store log indexes in the index | It changes the format of every index, which would need a rebuild, for a rare case. |
| Bound claims by log index, and let watchers download the one or two split blocks | Chosen. The index format stays, and only a split claim costs more. |

A watcher expects the index's count of the whole blocks to equal the members plus the events that the bounds exclude. It counts those in blocks
that it has verified under the claim's checkpoint, once for each process.

## Programs that do not know the bounds

| Program | Why it cannot pass a split claim |
|---|---|
| A verifier of signatures or evidence | A split claim has its own EIP-712 type, so the digest differs. |
| A watcher of v0.3.0 | The flag of a split sweep record reads as a member count above the limit. It refuses the record, and its watermark stops. |
| An index | Watchers ask only about whole blocks, and a new index refuses a split scope. |
| A keeper of v0.3.0 | It reports a large block with an incomplete claim, which would lose its bond if sealed. So a claim with over 2,000 matches in one block is still refused unless it is split. |

## What went wrong

The first version applied the bounds wherever it called `Scope.Contains`. The source's search for omissions matches terms directly, and returned the
block's last match even if it lay in another part. Watchers rejected that proof, so the false claim neither passed nor was refuted, and the series stopped behind it.
`TestRefutedPartOfABlockIsClaimedAgain` showed it. The watcher's own tests could not, because their fake source uses `Scope.Contains`.

## Measurements

Three replicas, three watchers, two keepers and one `bcr verdict --follow` on every wallet, with 25,000 liquidations in each block. All ran on one machine
of 32 cores with a load average of 75 to 130 from other work, so the times are only indicative. No other wallet left `CLEAN`, and every alert arrived.

| Blocks | Time until the last alert |
|---|---|
| 1, with one watcher and one keeper | 0.8 s |
| 20, one a second, with one watcher and one keeper | 19.8 s, so the series keeps pace |
| 20 within one second (`BenchmarkLargeBlocks`) | 8.4, 10.1 and 11.7 s; at a load average of 15 to 30, 6.2, 6.3 and 7.9 s |

The burst is bound by the seals of one series, which are in order: 125 claims at 35 to 185 ms each. The count took 1 s, and proofs overlap the seals. So a
checkpoint with about 500,000 matches is near the default `max_lag` of 10 s. A larger one gives `UNKNOWN` until the keepers have caught up. Overlapping
the seals would need the registry to accept the claims of a series out of order, and was not tried: 32 Ethereum blocks of 60M gas hold about 116,000 such liquidations.

A cluster of v0.3.0 that had skipped a block of 2,500 liquidations was restarted with the new binary. Its keepers claimed the block without any command, and the last of its wallets was `EVENTS_FOUND`.

## Without enough processor time

The test with 20 blocks failed twice while other packages' race runs saturated the machine. In the second failure, the surviving keeper claimed 11 blocks in 13 s, while one
arrived each second. It fell over 10 s behind, and 352,001 wallets were `UNKNOWN` with `TAIL_UNCLAIMED`, as P6 requires. No alert was lost. The registry at least twice refused the short last claim
of an outdated range, and the keeper then counted again; the time that this cost was not measured. The test's limits and load are unchanged, and CI now runs it alone under the race detector.
So "no interruption" holds only while there is the processor time for the chain's event rate.
A [later measurement](bug-k2-slowly-claimed-block-ends-clean.md) showed that the replicas lacked that time, and not the keeper. A second model judged the test as strict as before.
