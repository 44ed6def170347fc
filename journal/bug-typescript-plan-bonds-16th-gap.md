# A TypeScript plan bonded the newest blocks if they were the 16th gap

- **Found by:** an independent tester, which was a model, from the code. A test on running processes confirmed it.
- **Symptom:** with exactly 16 gaps, the plan claimed through the checkpoint, although a series was about to cover the last gap.
- **Cause:** a regression of a505b35. The 16th range of `GetGaps` may span later ones, and the planner assumed that it always does.
- **Fix:** with 16 ranges, the planner reads the gaps again from the start of the last. That range is recent unless it contains an earlier gap.
- **Tests:** test/web/claim-ranges.test.js: "a plan leaves the newest blocks to the series if they are exactly the 16th gap". The Go client ends its request at the series' tip,
  and never had the bug (`TestClaimHistoryLeavesTheNewestBlocksToASeriesIfTheyAreThe16thGap`).
- **Cost:** one more read for a wallet with 16 or more gaps. With more than 16, the claim of the last range still includes the newest blocks.
- **Failed attempts:** none.
