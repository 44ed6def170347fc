# A TypeScript plan omits a whole gap around an open claim with a smaller bond

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `typescript-plan-drops-gap-around-weaker-open-claim`.
- **Symptom:** the account has an open claim on a few heights, and plans with a higher bond. The plan is empty until that claim has ended, although the other heights have no claim. No bond is lost.
- **Cause:** `GetGaps` ignores the weaker claim, and the plan drops each range that overlaps an open claim of the account.
- **Failed attempt:** subtracting that claim's heights. The borrower's page then offered a second bond after a reload, which two existing tests forbid. It was undone.
- **Test:** `TestKnownIssuePlanOmitsGapAroundWeakerOpenClaim` in `test/web`, which is expected to fail.

Fixed later, when [planning moved to the replica](planning.md). An ordinary test has replaced the one above.
