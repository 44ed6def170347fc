# A restart filled the disk reserve with bodies

**Found by:** two independent testers, which were models.

**Symptom:** A nearly full replica had no space left within 10 s of a restart, and could not write its log.

**Cause:** Only the background copy checked the space. The copies before readiness and before a membership change did not.

**Fix:** Every copy checks it for each body. A nearly full replica becomes ready without its missing bodies once a majority, without it, has every body.
It never counts as a holder of them in a membership change.

**Tests:** `TestNearlyFullReplicaBecomesReadyWithoutBodiesButIsNotComplete`, `TestNearlyFullReplicaStaysUnreadyWhileOnlyAMinorityHasABody`.

**Reproductions:** `restart-copies-bodies-into-disk-reserve`, `restart-fills-disk-reserve-with-bodies`.

**Cost:** Without such a majority, a restarted replica that lacks both space and bodies votes, but serves no client.

**Rejected:** Readiness without the majority. It tells the operator that another disk may be wiped.
