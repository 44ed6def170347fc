# A restart with `--outage-per-wallet` never ended an outage

**Found by:** an independent tester, which was a model.

**Symptom:** After a restart with that flag during an outage, the last row without a wallet stayed `UNKNOWN`.

**Cause:** Only `FollowBook` reports the end, and the flag bypassed it.

**Fix:** The follower uses `FollowBook` until it has written the end, and then reopens its streams from the cursors.

**Tests:** `TestOutagePerWalletEndsTheOutageOfAnEarlierRun`.

**Cost:** That one outage gets no row for each wallet.

**Failed attempts:** None.
