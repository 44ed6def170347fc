# The vouch command did not find added replicas after a crash

**Found by:** an independent tester, which was a model.

**Symptom:** `bcr cluster vouch` said that no replica reports its target as a member, and the cluster stayed down.

**Cause:** The status listed only the members in one replica's last flushed state, and could select a silent replica for that.

**Fix:** The status prefers a ready replica, then one that answers. If none is ready, it also lists every other replica that answered.

**Tests:** `TestRecoveringReplicaIsFoundDespiteAnOutdatedMembership`.

**Reproductions:** `vouch-refuses-added-replicas-after-crash`.

**Cost:** None.

**Failed attempts:** None.
