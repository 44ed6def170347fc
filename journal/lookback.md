# A lookback in the policy

"No liquidation in the last 24 months" needed a first height for each chain, which moves every day and which a contract cannot compute. A certificate had to pin a duration.

## What it counts back from

The start depends on the last covered block, and coverage is searched from the start.

| Option | Outcome |
|---|---|
| The clock of the lender or the replica | Not built. A clock that is ahead moves the start past an event. |
| One start for all wallets, from the head that the tail must reach | Not built. It needs no change to streams, but without a tail the only shared bound is `max_age` earlier: 25 hours for a lookback of one. A borrower who had proven exactly the duration would then be `UNKNOWN`. |
| **Each wallet's own last covered block** | A first search from the head's start finds that block, and the second is the ordinary verdict with another first height. |

- If the first search misses the policy's target, the head's start applies. Otherwise coverage that ended 23 months ago would reach 47 months back, and call an old event a finding.
- Final coverage must reach the head's start. Without that, a gap between the two starts could end the second search at an earlier block that still meets `max_age`.
- The start is the last block *before* the duration. That is one block early, and its existence shows that the source is old enough. A chain that is younger than the lookback is never `CLEAN`, even from height 0.
- A missing header is a retryable error, so that the client asks another replica.
- A plan counts back from its own last block. Coverage only grows from there, so no later verdict needs an earlier block.
- `24m` is 24 minutes in every other key. Meant as months it would give a wrong `CLEAN`, so a lookback refuses it.
- The policy's EIP-712 type gains a field only with a lookback, so other hashes and the contracts are unchanged. My first version wrote `"lookback_ms": "0"` into every certificate file, which earlier verifiers refuse. The test vectors showed it.

A lookback reads only the latest event, so the old bug [of an unfreeze](bug-unfreeze-uncovers-older-event.md) would have become a wrong `CLEAN`. Its fix holds: the model requires the latest event, and
`TestLookbackFindsTheEventThatAnUnfreezeUncovers` has the reported case with the start between the two remaining events.

## Streams

Every block moves every start, and a search of each wallet for each block would cost 2M wallets about 6 s. Frontiers beyond the head's start do not depend on it, so such a cohort only checks that its start has not moved back. Wallets
without claims are searched once for their cohort. That leaves the wallets with claims and a gap or an open claim, and those whose event is within `max_age` of the start.

The model test compares streams with single verdicts, and found three mistakes:

| Mistake | Fix |
|---|---|
| A wallet with a gap kept its start after its coverage had become too old | The cohort keeps the end from which its start was found |
| An event that had aged out returned with a loss of coverage, but a frozen registry searches no wallet | Such a wallet goes to the queue of events |
| Events below the earliest possible start were never read again when that start fell | It counts as a loss |

## Measurements

One replica, the `medium` chain with a series from height 0, everything on four cores of a machine at a load of 50 to 100.

| | Without | With a lookback |
|---|---|---|
| 200,000 verdicts with `bcr verdict --wallets`, two runs: the replica's CPU time | 0.62 s; 0.84 s | 0.73 s; 0.94 s |
| Following 100,000 wallets for 20 blocks: the replica's CPU time, of which 1.28 s is idle (one run) | 1.55 s | 1.92 s |

`BenchmarkRenewals` without a lookback, before and after, alternated three times: one claim took 3.8 to 3.9 µs and 2.4 to 3.8; 366 claims took 19 to 23 µs both times.

## Limits

- Final coverage must be younger than the lookback as well as `max_age`. Plans time their renewals by `max_age` alone, which matters only for a lookback of under a day.
- A signer's read is later than the proposer's, so its start can be a few blocks later. Only the proposer has then read those blocks.
