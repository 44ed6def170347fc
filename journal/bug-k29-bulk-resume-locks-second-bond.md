# A resumed `bcr claim submit --wallets` locked a second bond

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `k29-bulk-resume-locks-second-bond`.
- **Symptom:** after funds ran out at 10 of 20 wallets, the same command sealed 20 more claims.
- **Cause:** each run takes the current checkpoint, and `ClaimHistory` claimed every gap, including the blocks since the first run.
- **Fix:** without `--through-height`, the command sets `History.DefersRenewal`. The newest heights then wait while the account has an open
  claim on the wallet with the same terms, and the report counts such wallets as deferred. The rest of a split history is still claimed. Two
  processes that sign before either claim is sealed can still lock two bonds.
- **Test:** cmd/bcr/testdata/client/claim_book.txtar, `TestClaimBook`.
- **Cost:** one `ListClaims` call for each wallet that lacks the newest heights. Not measured.
- **Failed attempts:** none.
