# A peer that timed out prevented the search for a body

- **Found by:** a lead of an independent tester, which was a model.
- **Symptom:** a body that no index listed stayed unreadable while any connected peer did not answer, although another replica had an intact copy.
- **Cause:** the search began only if every connected peer had answered the request to its index.
- **Fix:** once the indexes of a majority lack the body, those replicas search, for as long as the fetch's timeout. If they find nothing, the peer's error remains the result, so the body never counts as lost.
- **Test:** `TestPeerThatTimesOutDoesNotPreventTheSearch`, which fails without the fix.
- **Cost:** such a fetch can take a second timeout. If the only holders are behind a link that is too slow for the first attempt, the majority reads its segments without need.
- **Failed attempts:** none.

Hung peers made each step of a long search last over 30 s, so `bcr backup` saw no progress and failed (`backup-ends-body-search-beside-hung-peer`, `backup-ends-body-search-beside-two-hung-peers`).
A replica now reports progress while it fetches a body that it lacks (`TestBackupReportsProgressDuringLongStepsOfASearch`). If its own disk hangs during the search, the backup leaves it only after 20 minutes.
That fetch at first repeated the local read, which could hang (`backup-stays-on-disk-that-hangs-after-read-error`, `TestRepairBodyDoesNotRepeatTheLocalRead`).
Not doubling the timeout during a search came first, and was undone: a slow holder was then never read (`slow-holder-is-not-read-until-search-ends`).
