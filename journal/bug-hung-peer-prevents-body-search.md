# A peer that timed out prevented the search for a body

- **Found by:** a lead of an independent tester, which was a model.
- **Symptom:** a body that no index listed stayed unreadable while any connected peer did not answer, although another replica had an intact copy.
- **Cause:** the search began only if every connected peer had answered the request to its index.
- **Fix:** once the indexes of a majority lack the body, those replicas search, for as long as the fetch's timeout. If they find nothing, the peer's error remains the result, so the body never counts as lost.
- **Test:** `TestPeerThatTimesOutDoesNotPreventTheSearch`, which fails without the fix.
- **Cost:** such a fetch can take a second timeout. If the only holders are behind a link that is too slow for the first attempt, the majority reads its segments without need.
- **Failed attempts:** none.

The hung peer at first doubled the timeout of each step of a long search, so `bcr backup` saw no progress for 30 s and failed (`backup-ends-body-search-beside-hung-peer`).
The timeout no longer doubles during a search (`TestPeerThatTimesOutDoesNotLengthenTheStepsOfASearch`).
