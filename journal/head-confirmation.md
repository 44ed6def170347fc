# Head confirmation

## Problem

Ethereum finalizes every 6.4 minutes, so a registry that receives no checkpoint cannot tell a quiet chain from a dead source. At 4bd7c43, an independent
check killed the source, liquidated a wallet and still got `CLEAN` 45 s later; the only bound was `max_head_age`, one hour. An endpoint that left
a false block had the same effect, and a block dated 2076 removed even that bound.

## Options

Only the last one was built (5b3d583, 95ebd5b). The others were rejected by argument, and have no numbers.

| Option | Why not |
|---|---|
| A lower `max_head_age` | Ethereum's finalized head is always at least 13 minutes old. |
| Attestors sign the time | It depends on wall clocks, which the trust model leaves arbitrary for replicas. |
| Heartbeats in the log | A replayed entry proves nothing about the present without a clock, and an idle registry would write for ever. |
| Each replica sends a nonce, and keeps the answers in memory | Chosen. |

## Decisions within the design

- **An attestor answers with its next regular poll.** Its last reading would add the poll interval to the 30 s, and a call to the endpoint for each
  nonce would let anyone use up the endpoint's quota. The cost is a wait of up to 1 s on an EVM chain, which a replica notices only after a restart.
- **A replica asks every source**, since a source can return any subset of the answers.
- **A source waits 1.25 s for the minority** once it has the threshold. Otherwise the slowest healthy attestors would look dead in the cluster's status.
- **The header table has no header hashes.** A confirmed head is compared with the latest checkpoint, or else with a header that a source proves against it.
- **A fork stops the process from following until its restart.** The old code did not notice another finalized hash at the same height, because it fetched no block then.
- **Future blocks are refused before they are stored**, and again before signing. The tolerance of 60 s is a judgment, not a measurement.

## Results

`workloads/source-outages.json` pauses the source for 35 s, and later fails two of three endpoints for 35 s. Each row is one run on one shared machine.

| Build | P6 violations | `CLEAN` on never-liquidated wallets |
|---|---|---|
| As built | 0 in 26,401 conditions | 85.2% |
| Planted bug: a confirmation lasts 33 s | 257 in 29,865 | 92.1% |

The checker needs no record of the outages. A simulated block is final at a known time, so every `CLEAN` must reach the block that was final 30 s earlier.

## Wrong guesses

- The local cluster first waited for a confirmed head before it was ready. Three tests then hung, rightly: a frozen registry, a fixture with
  another source, and attestors that disagree on the head have none. It now waits only if it has keepers.
- The check for a future block also applied to `ListVerdictClaims`, which has no tail, and emptied its pages.
- go-ethereum's simulated beacon dates each block a second after its parent, so 62 quick blocks are already in the future.
- A restarted replica serves before its first confirmation. The black-box checker saw two such verdicts among 1,890. Readiness must not depend on the
  attestors, or their outage would stop refutations, so clients ask another replica instead.
