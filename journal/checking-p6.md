# Checking P6

## Problem

The checker asked only about the past (`through_height`), on a chain whose new blocks it ignored. It passed a registry that
gave `CLEAN` to a liquidated wallet whose borrower had claimed one block.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Liquidations during a run | One extra event in two of every three blocks. The oracle computes future blocks in advance. | The chain's own: 0.37 a block on `small`, but one in about 220 blocks on `full`. One in every block would never test an empty series claim. |
| "The head attested 10 s before" | The first time that any replica reported the checkpoint, from a long poll of each. That is never early, so the check raises no false alarm. | The verdict's own `required_height`, which the first bug below falsifies |
| Faults last 4 s at most, and the lag is 10 s | A third of the reads set `max_lag` to 1 s, keepers' faults last up to 14 s, and `stale-tail.json` has faults of 15 s. | Longer replica faults, which would leave fewer in a run |
| Keepers' faults | A second random sequence, concurrent with the first, so each seed keeps its replica faults | One sequence: a run has about 9 faults, and a fifth would have been replaced. |
| Keepers' claims | Known from the feed and the oracle, and counted in every expected verdict | Skipping the wallets that they touch, which is all of them |

The feed shows no watermark, so the checker cannot say exactly when a claim was swept. It requires that `swept_height` is
covered by claims, none of them sealed during a sweep outage that still lasts, and that the wallet has no liquidation up to it.

## Planted bugs

Violations of `P6`, and of `verdicts` in parentheses. Without a bug both runs have none.

| Bug | `stale-tail.json` | `faults.json`, seed 3 |
|---|---|---|
| A stale read confirms the head, as a linearizable one does | 545 (0) | 276 (0) |
| An open series claim counts as swept | 5,270 (6,944) | 11 (1,400) |
| The tail is not required, as in v0.2.0 | 9,495 (8,103) | 5,489 (5,043) |

## Findings

- The first runs with `lying_keeper` failed: the source proved no omission of an all-wallet scope, so a false series claim was
  never refuted, and nothing after it settled. 920b94b fixed it. No verdict was wrong meanwhile.
- A wrong guess of the checker: that `HISTORY_UNCLAIMED` is wrong if claims reach `required_height`. In seed 8, replicas whose
  clocks were days ahead put the target above the head, for policies without `now_timestamp`. Four of seven reads now carry the
  lender's clock, and that one rule applies only to them.
- In the first run of 100 seeds, 14 failed because a replica could not bind its port: those hosts' ephemeral range overlapped the
  cluster's ports. After that fix, 99 passed. In seed 81, one copy of a duplicated claim was refused for funds, a bond returned,
  and the other copy was sealed. That refusal is no longer stored, so the API allows this; the checker now reads `stored`.
