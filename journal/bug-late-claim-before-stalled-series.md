# A late claim before a stalled series is never replaced

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `late-claim-before-stalled-series-is-never-replaced`.
- **Symptom:** an open claim's window is too long for `max_age`, and the keepers of the series after it have stopped. `--wallets` runs with a short window seal nothing, and the wallet stays `UNKNOWN`.
  No bond is lost. With the series retired, the wallet becomes `CLEAN`.
- **Cause:** `GetGaps` keeps such a claim while an active series continues it, however far behind that series is. The client then defers the newest blocks.
- **Attempts:** none on `GetGaps`. In the client alone, treating the claim as late locked a needless second bond, and [was undone](bug-late-open-claim-blocks-book-renewal.md).
- **Test:** `TestKnownIssueLateClaimBeforeStalledSeriesIsNotReplaced`, which is expected to fail.

Fixed later, when [planning moved to the replica](planning.md). An ordinary test has replaced the one above.
