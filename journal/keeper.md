# How a keeper verifies and shares its work

A keeper bonds a claim after every checkpoint, from the data of an untrusted source. One omitted event costs it a bond, and one
missed checkpoint delays every verdict.

## What it verifies

The registry verifies that members are distinct, in scope and attested, so a keeper needs only the true count.

| Option | Result |
|---|---|
| Count everything in the keeper's own index | Not built. Each claim would wait for the index's follower, which polls every 20 ms, and an unfreeze would stop the series until the index is rebuilt. |
| Count everything in blocks verified against the committed checkpoint | Needs no state, but a series from height 0 reads the whole chain. It is what a keeper does without a usable index. Not timed on `full`. |
| Blocks for the latest 64 heights, the index below | Chosen. |

An index counts events, not wallets, so for a filter with several slots in one event the keeper also reads the listed blocks.

A count made before an unfreeze can be false after it, and a paused keeper may deliver its claim that late. A short expiry does not
exclude this, because the challenge clock stops in a freeze. `SubmitClaimRequest.attestor_epoch` does.

## Several keepers

All keepers attempt every range. A lease or a delay by rank would save the losers' few calls, but put a timeout into every
takeover; neither was built. In a backlog racing would double the source's proving, so a keeper that loses there waits for as long
as the range shrinks each second.

## Measurements

`full` chain, 5 replicas, 300 watchers and 2 keepers on one shared 32-core machine, before the source had group tables.

| Figure | Result | Load average |
|---|---|---|
| Series from height 0: 198,250 members in 50 or 51 claims, three in flight | 3.7 s; 7.1 s and 8.1 s | 31 to 45; 99 to 199 |
| Checkpoint visible on a replica, to `EVENTS_FOUND` on all five (97 blocks) | median 17 ms, maximum 99 ms | 33 to 46 |
| The same, last 15 blocks, with one keeper killed | maximum 36 ms | |
| Claims for 101 checkpoints | 101 | |

The latency run used a series of one token's transfers, because only one block in 200 has a liquidation. The gain of the pipeline
by itself was not measured.

## Failures and wrong guesses

- The test of gap repair hung: sources proved no omission for a scope with slots and no subject, so no series claim could be refuted.
- `bcr dev` first waited for the registry's checkpoint, which a restarted source overtakes at once, and then only for a swept
  series. Both gave `PENDING` to the suggested commands. It now waits until the series is final through the source's checkpoint.
- The first alerts had a lag threshold in blocks, which depends on the chain's blocks per checkpoint. They now test for progress.
