# `bcr claim submit --wait` waited for unrelated claims

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `claim-submit-waits-for-unrelated-claims`.
- **Symptom:** with nothing to claim, the command waited for a 7-day claim under another policy.
- **Cause:** it waited for every open claim of the account on the wallet, and then not for the series.
- **Fix:** `ListCoveringClaims` keeps the claims with the bond, the window and a term of the policy, at heights that nothing else covers.
  The command waits for those, earliest deadline first, and then for the series. It skips a claim whose heights a shorter one has covered meanwhile.
- **Test:** cmd/bcr/testdata/client/claim_wait.txtar, and `TestRepeatedSubmitDoesNotWaitForReplacedClaim`.
- **Cost:** two more reads when there is nothing to claim, and four for each open claim.
- **Failed attempts:** the first fix listed the claims once, so it still waited 48 h for a claim that one of 10 s had replaced.
