# An open claim on heights that are already final defers a book's renewals

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `redundant-open-claim-blocks-renewal`.
- **Symptom:** the account opened a claim with a long window, for a second lender, on heights that a final claim covers. `--wallets` runs then sealed nothing, and `CLEAN` lapsed. No bond is lost.
- **Cause:** only a [late claim](bug-late-open-claim-blocks-book-renewal.md) is checked for a final one that replaces it.
- **Attempts:** none.
- **Test:** `TestKnownIssueRedundantOpenClaimDefersRenewal`, which is expected to fail.

Fixed later, when [planning moved to the replica](planning.md). An ordinary test has replaced the one above.
