# One wallet's outdated claim was reported as an outage of the book

**Found by.** Independent testers, which were models. Reproduction: `follow-reports-one-lapsed-wallet-as-book-outage`.

**Symptom.** Under a policy without a series, a borrower who did not renew made every wallet `UNKNOWN`, and no row named that borrower.

**Cause.** Both clients took `TAIL_UNCLAIMED` and `TAIL_UNSWEPT` for reasons that all wallets share. That holds only where series claim the tail.

**Fix.** The replica sets `VerdictChange.needs_wallet_claim` if the active series lack a term of the first missing block. Both clients pass such a
change on for its wallets.

**Tests.** `TestTailNeedsAWalletClaimUnlessTheSeriesClaimEveryTermOfIt`, `TestOutdatedClaimOfOneWalletIsNoOutage`, and
`typescript/test/follow.test.js`.

**Cost.** One additive field. Without a series, stopped watchers give a row for each wallet.

**Failed attempts.** None.

The retest found that a change of only `needs_wallet_claim` was never sent (`retired-series-never-ends-outage`). The cursor includes that field.
