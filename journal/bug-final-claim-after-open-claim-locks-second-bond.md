# A stranger's final claim within the newest blocks cost a second bond

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `stranger-claim-after-open-claim-locks-second-bond`.
- **Symptom:** the account's claim on heights 0 to 502 was open, and another account's claim on 505 was final. A resumed `--wallets` run bonded 503 to 504,
  and reported that the wallet got no second claim. A TypeScript plan had the same claim.
- **Cause:** both clients took only the gap that ends at the last height for the newest blocks.
- **Fix:** after an open claim of the account, the newest blocks are all the gaps that only final claims separate from each other and from the last height.
  A gap before a series or before another open claim is still claimed. So is, in TypeScript, a gap that is half of `max_age` old, or one of over 16.
- **Tests:** `TestClaimHistoryDefersTheGapsBetweenLaterFinalClaims`, and test/web/claim-ranges.test.js: "final claims within the blocks after an open claim cost no second bond".
- **Cost:** up to three more reads for each such gap. Not measured. A gap of older history that lies between an open claim of the account and final claims
  now also waits until that claim is final, unless `--through-height` is set.
- **Failed attempts:** none. Deferring every gap after an open claim was not built, because it would also defer the history before a series.
