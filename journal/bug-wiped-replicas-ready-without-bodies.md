# Replicas became ready without the bodies

**Found by:** an independent tester, which was a model. The deleted segment, the scrub and the slow link were leads.

**Symptom:** Two wiped replicas became ready while the last holder of 2,000 bodies was down. Replacing its disk then lost them.

**Cause:** `CopyMissing` skipped a body that a majority lacked, and that majority included the wiped replicas. Three related faults: a deleted segment
counted as present, one lost body stopped the scrub from advancing, and a fetch never got more than 10 s.

**Fix:** A replica skips only a body that every replica was found to lack, and remembers that. The index has each segment's size, which is checked
before readiness, before a membership change and every 10 s. The scrub passes a lost body. The copy's timeout doubles after each timeout.

**Tests:** `copy_test.go` of bodysync, and `TestDeletedSegmentResetsTheCursorOnce`. `TestReplicaIsIncompleteWhileOnlyHolderIsDisconnected` asserted the
bug, and expects the refusal instead.

**Reproductions:** `wiped-replicas-ready-without-bodies`.

**Cost:** A replica that lacks such a body stays unready until the holder returns, with or without its disk. The first start scans the body index once
(not measured). The index has four more kinds of key.

**Failed attempts:** None.
