# Series in the state machine

## Problem

A current verdict for 2M wallets needs one all-wallet claim per checkpoint: 31M a year. Every verdict reads that coverage, anyone may
add to it, and refutations, late evidence, unfreezes, new watcher sets and restores take parts of it away.

Figures are from a 32-core AMD EPYC at a load average of about 50. Options without figures were rejected by reasoning, not built.

## Coverage

| Option | Result |
|---|---|
| Three heights and a list of gaps | A repaired gap is open below the final height, so it needs its own three heights. |
| Store "swept" when a watermark is applied | A new watcher set, a restore and threshold 0 each need a pass over the open claims. |
| **Runs**: adjacent claims, a final prefix and then open ones in seal order | Gaps are the complement. "Swept" is monotonic in a run, so a read searches for it. Finalization is a cursor. |

With 31M claims (`BenchmarkLongSeries`), the first read of a view takes 12 µs, and a claim 156 bytes on disk. That state is generated,
with one checkpoint and a constant clock, so real claims take somewhat more, and each real checkpoint comes on top.

## Unfreeze

A claim is revoked by its checkpoint, so a late repair of an old gap is revoked too. Claims that end at their checkpoint form a suffix,
which one range deletion removes. Only the others are indexed by checkpoint.

The first version (9891456) counted each series' final and open claims, on the guess that verdicts would show them. They do not, and the
counts made an unfreeze visit every revoked key: 5.0 s for 31M claims, against 0.4 ms without them.

## The cap

The entry carries whole events, because a verdict must show one even on a replica that lacks the body. At 10,000 matches an entry could have
4.6 MB, which a refutation would wait behind; the cap is 4,000, or 1.8 MB. Events are stored eight to a value, so a verdict decodes few.

Applying 4,000 events of the largest size (`BenchmarkApplyFullSeriesClaim`, three runs of 60) takes 15 to 16 ms at the median. The longest
of each run took 40, 46 and 59 ms on the overloaded machine. In three other runs, the most CPU time of the applying thread was 33 ms.

## What a stranger may claim

| Rule for "a recent checkpoint" | Result |
|---|---|
| The latest one, or one superseded in the last 2 s | A keeper that needs longer to prove a range never succeeds. |
| Any | Claims to old checkpoints make a keeper lose once for each checkpoint of a backlog. |
| **At least a quarter of the way to the latest** | Needs no history. The number of wins before the head is logarithmic, and a slow keeper's next, longer range passes. |

Half a bond does not stop a rich stranger from holding a range with one self-refuted claim after another. Requiring the omitted event in the
repair fails for a range with many events. So a disproved claim reserves the series for the designated keepers for 5 s, half the default
`max_lag`, and only they may extend a series of 32 runs. If no designated keeper runs, only the burned bonds limit such a stranger.

## Oversized blocks

[split-blocks.md](split-blocks.md) replaced this design.

A skip never makes a verdict wrong, since the block stays uncovered, but an unproven skip would deny `CLEAN` to every wallet. Letting designated
keepers skip would make them trusted. Instead the proof is a claim whose verified members exceed half the cap in one block: it is refused, and
the replica commits the skip. Half the cap is also the size from which a claim is full, so every cut before a block that does not fit is accepted.

## Stored refusals

Rewriting old refusals at the upgrade would give replicas different states, because each upgrades at its own index. They stay as they are,
and entries of rules 0 and 1 render their text from a frozen table. A test compares the resulting hash with the one that v0.2.0 computed.
