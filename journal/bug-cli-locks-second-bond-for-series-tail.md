# `bcr claim submit` bonded blocks that a series was about to claim

- **Found by:** independent testers, which were models.
- **Reproductions:** `cli-locks-second-bond-for-series-tail`, `book-resume-bonds-tail-left-to-series`, `recent-event-bonds-series-tail`,
  `claim-submit-ignores-half-of-max-age`.
- **Symptom:** while the series was one checkpoint behind, each wallet got a second claim with a whole bond on the newest blocks.
- **Cause:** the default last height was the checkpoint's, and `GetGaps` does not know that a series continues.
- **Fix:** the default is the tip of the active series that have the policy's terms, bond and window. It is the checkpoint's height if there are none, or if
  they lack a head that verdicts already require, so a borrower does not depend on a keeper. The TypeScript planner already left those blocks out.
  While the account's earlier claim on a wallet is open, a resumed `--wallets` run defers a last gap that follows a series.
- **Tests:** `TestClaimHistoryLeavesTheNewestBlocksToASeriesWithinMaxLag`, `TestClaimHistoryDefersTheBlocksAfterASeries`,
  `TestMaxSeriesLagIsAtMostHalfOfMaxAge`.
- **Cost:** one `ListSeries` for a command, or for a `ClaimHistory` without `ThroughHeight`, and one `GetVerdict` while the series is behind. One more `GetGaps`
  for a resumed wallet whose last gap was attested before its open claim was sealed. Not measured. If a run is interrupted between the claims before and
  after a stopped series, the second waits until the first is final, unless `--through-height` is set.
- **Failed attempts:** the first version read the required head from a verdict through a fixed height, which has none. The test showed that.
  The second (5206a4e) ended a run at the series' tip, below the checkpoint of its claims. A run that resumed after `max_lag` took the blocks after the tip
  for unfinished history, and locked 30 bonds for 20 wallets. It read the required head from the wallet's own verdict, which has none after a recent event;
  a random wallet's is read now. And it limited the lag to half of `max_age` only if the policy set `max_lag` to a duration.

The deferral first examined only the block before the gap, so a stranger's final claim on it cost a second bond (`stranger-claim-at-series-tip-locks-second-bond`). It now examines every block since the
open claim, and `TestClaimHistoryDefersTheBlocksAfterASeries` has that case.
