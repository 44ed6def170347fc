# A replica barely replayed its log while an added replica led

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `replay-starves-under-added-leader`.
- **Symptom:** under about 600 claims a second, a replica with an empty disk applied 7,911 of 199,000 entries in 90 s. v0.4.0 was ready in 4 s.
- **Cause:** the check that [only members change state](bug-removed-replica-peer-key-moves-funds.md) scanned every unapplied entry for each message of a
  leader whose addition was not applied yet.
- **Fix:** the log keeps the indexes of its membership changes, and the check reads only those entries.
- **Test:** `TestAdmissionOfAnAddedMemberDoesNotScanTheUnappliedEntries`. It fails without the fix.
- **Cost:** 8 bytes for each retained change.
- **Failed attempts:** none.
