# A stranger's final claim within the newest blocks cost a second bond

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `stranger-claim-after-open-claim-locks-second-bond`.
- **Symptom:** the account's claim on heights 0 to 502 was open, and another account's claim on 505 was final. A resumed `--wallets` run bonded 503 to 504,
  and reported that the wallet got no second claim. A TypeScript plan had the same claim.
- **Cause:** both clients took only the gap that ends at the last height for the newest blocks.
- **Fix:** after an open claim of the account, a `--wallets` run defers every gap that no other open claim of the account follows. A TypeScript plan takes the gaps that only
  final claims separate from the head for the newest blocks. It still claims a gap before a series, one that is half of `max_age` old, and those of a wallet with over 16.
- **Tests:** `TestClaimHistoryDefersTheGapsBetweenLaterFinalClaims`, `TestClaimHistoryDefersTheBlocksAfterASeries`, and test/web/claim-ranges.test.js:
  "final claims within the blocks after an open claim cost no second bond".
- **Cost:** up to three more reads for each such gap. Not measured. A gap of older history that directly follows an open claim of the account now also waits
  until that claim is final, unless `--through-height` is set or the two have too many members for one claim.
- **Failed attempts:** the first fix (314b5bb) still claimed a gap before a series. So `bcr series add` between two runs locked a second bond, as a tester had suspected.

The fix at first deferred too much. Go took gaps of older history for the blocks after a series (`resumed-book-claims-one-gap-in-each-run`, `resumed-book-skips-gap-between-series`), and
TypeScript a gap between two open claims (`typescript-plan-defers-gap-between-open-claims`). The tests are `TestClaimHistoryDefersTheGapsBetweenLaterFinalClaims` and "a gap between two open claims".
Go then deferred too little, if a final claim divided the blocks after a series (`stranger-claim-after-series-tip-locks-second-bond`, `TestClaimHistoryDefersTheBlocksAfterASeries`).
