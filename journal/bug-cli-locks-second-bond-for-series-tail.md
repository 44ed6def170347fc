# `bcr claim submit` bonded blocks that a series was about to claim

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `cli-locks-second-bond-for-series-tail`.
- **Symptom:** while the series was one checkpoint behind, each wallet got a second claim with a whole bond on the newest blocks.
- **Cause:** the default last height was the checkpoint's, and `GetGaps` does not know that a series continues.
- **Fix:** the default is the tip of the active series that have the policy's terms, bond and window. It is the checkpoint's height if there are none, or if
  they lack a head that verdicts already require, so a borrower does not depend on a keeper. The TypeScript planner already left those blocks out.
- **Test:** `TestClaimHistoryLeavesTheNewestBlocksToASeriesWithinMaxLag`.
- **Cost:** one `ListSeries` for a command, or for a `ClaimHistory` without `ThroughHeight`, and one `GetVerdict` while the series is behind. Not measured.
- **Failed attempts:** the first version read the required head from a verdict through a fixed height, which has none. The test showed that.
