# A replica that refused to join acknowledged new bodies, and then deleted them

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `refused-replica-acknowledges-and-deletes-bodies`.
- **Symptom:** in a restored cluster of three, a replica with data from before the restore counted in the majority of 60 bodies, and deleted them as orphans. One flipped bit on the other holder then lost a body.
- **Cause:** storing a body and deleting orphans both ignored the recovery. The deletion went by the old cluster's log.
- **Fix:** a replica takes no body while its recovery is refused or lacks replies, and deletes no orphan while it recovers.
- **Test:** `TestReplicaThatRefusesToJoinNeitherTakesNorDeletesABody`.
- **Cost:** a starting replica copies the bodies that it has refused.
