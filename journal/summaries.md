# Signed summaries

Credit models ask for at most one liquidation, or at least five repayments. Counts were unsigned, and took a call for each wallet: 65 s for 100,000.

## Decisions

| Question | Chosen | Not built |
|---|---|---|
| When is a count complete? | When the wallet would be `CLEAN` without its events, by the verdict's own function | Final claims only, as in a history: "at most one" would be up to a day old |
| What is signed? | The counts by kind, so one certificate answers any bound | The bound in the policy hash, which needs a certificate for each question |
| The file | A third form of `Certificate`, so the combined file and its checks apply unchanged | A second format |
| Expiry | Every summary, dated by a block | None for a lower bound, as for `EVENTS_FOUND`. That verdict harms its holder, but five repayments help, so retired keys could forge them for ever. |
| A silent chain | The call fails with `UNAVAILABLE` | An incomplete sum of the others, which is a smaller count |
| A wallet with two loans in one group | Counted once | |

`bcr certificate verify` refuses a summary without a bound or `--summary`. Otherwise a script that takes exit code 0 for `CLEAN` would accept a complete summary of five liquidations.

A count is of events. Compound v3 emits one for the debt and one for each collateral, so "at most one" refuses a single liquidation there.

## Time against the book's verdicts

The target is 3. One replica, the `medium` chain, everything on four cores of a machine at a load of 75 to 200, two or three runs each. Wall time, and in parentheses the replica's CPU time, in seconds.

| Book | `bcr verdict` | `bcr history` |
|---|---|---|
| The 300,000 busiest wallets under `never-liquidated`, 8,584 with events | 1.7 (2.6 to 2.8) | 1.8 to 2.0 (3.3 to 3.6) |
| 100,000 wallets under `repayments`, 11,195 with events | 0.7 (0.8) | 0.9 to 1.1 (1.9 to 2.2) |

Those are of the first version, which read `GetHistory`'s events. The hard case is a book in which every wallet has events, here 79,378 with 369,845 repayments:

| Version | `bcr verdict` | `bcr history` | Ratio |
|---|---|---|---|
| Load every event | 1.1 (2.0) | 3.7 to 4.5 (10.5 to 12.6) | 3.3 to 4.2 |
| Ask the match index for the wallet's kinds first. If they all count alike, positions suffice. | 1.2 to 1.7 (2.1 to 2.4) | 3.5 to 3.6 (7.1 to 8.6) | 2.1 to 2.9 |
| Keep the few matches of that pass, in place of two more passes without a Bloom filter | 1.0 to 1.1 (2.1 to 2.2) | 1.7 to 2.0 (4.7 to 5.6) | **1.6 to 2.0** |

A wrong guess: that a match's slots would also give the mark of a Compound v2 repayment. A seal indexes only the last member for each slot, so the borrower's own payment hides an earlier one by a liquidator. Those wallets still load their events.

With the first version, one wallet took 1.5 ms over HTTP, and the busiest, with 30,491 events, 30 ms. At that rate a batch of busy wallets would outlast the client's timeout on every attempt, so a request of several wallets is refused above 1M events, and the CLI and TypeScript halve it.

Two small chains with one replica each, wallets without events, on four cores at a load of 90. Medians, or the range of three runs:

| | Verdict | With a lookback | Summary |
|---|---|---|---|
| TypeScript, one wallet (that of the summary has one event) | 2.5 ms | 2.7 ms | 3.1 ms; 14 ms signed and verified |
| TypeScript, 100,000 | 2.4 to 2.8 s | 2.7 to 3.2 s | 1.2 to 1.6 s |
| CLI, 200,000 | 0.47 to 0.59 s | | 0.78 to 0.88 s |
| `CombinedService`: one wallet; 2,000 | | | 4.2 ms; 76 ms |

## Checks

`TestSummariesMatchANaiveModelAndTheOracle` has overlapping and false claims, late evidence, unfreezes and lookbacks. On the cluster above, the counts and times of 300,000 wallets equalled those of the harness's oracle under
`repayments`, `never-liquidated`, and that with a lookback of five days. That chain has no marked event, so only the CLI's scripts check marks.

Of 60 variants of a book, none changed a count, except where markup, a colour code or inserted text made one borrower's name [another group](credit-questions-without-state.md).
