# A TypeScript plan dropped the merged gaps around an open claim

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `typescript-plan-drops-truncated-range-with-open-claim`.
- **Symptom:** with over 16 gaps and an open claim of the account among the later ones, the plan omitted all history from the 16th gap on, and did not say so.
- **Cause:** the planner drops a range that overlaps an open claim, and the 16th range of `GetGaps` also spans the covered heights between later gaps.
- **Fix:** while that range overlaps an open claim, the planner replaces it with the gaps from its first height on.
- **Tests:** test/web/claim-ranges.test.js: "a plan covers the ranges that GetGaps has merged around an open claim of the account". The Go client claims
  the whole range, and never had the bug (`TestClaimHistoryCoversTheMergedGapsAroundAnOpenClaim`).
- **Cost:** one more read for each 15 gaps before the account's last open claim.
- **Failed attempts:** none.
