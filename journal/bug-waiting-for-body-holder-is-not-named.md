# Replicas did not name the holder of a body that they waited for

**Found by:** an independent tester, which was a model.

**Symptom:** `/readyz` alternated between "waiting for a leader and applying the log" and "copying missing bodies".

**Cause:** The failure of the copy was only logged, and named no replica.

**Fix:** The failure names the unreachable replicas, and the replica's state shows it until the next attempt ends.

**Tests:** `TestCopyFailureNamesTheDisconnectedReplica`, `TestRefusalNamesWhyTheCopyOfBodiesFails`.

**Reproductions:** `waiting-for-body-holder-is-not-named`.

**Cost:** None known.

**Failed attempts:** None.
