# A removed replica could miss its own removal

- **Found by:** one failure of `TestMemberIsAddedAndLeaderIsRemoved` in about 475 runs on saturated cores. It has no reproduction script.
- **Symptom:** the replica reported a lost quorum for ever, instead of its removal.
- **Cause:** a leader sends nothing to a replica once it has applied the removal, so one lost message hid it. That this caused the failure is inferred.
- **Fix:** after 1 s without a quorum, a replica probes the members, and reports a removal that a newer log lists.
- **Test:** `TestReplicaThatMissedItsRemovalLearnsOfIt`, which fails without the fix.
- **Cost:** four probes a second to each member while there is no quorum.
- **Failed attempts:** none.
