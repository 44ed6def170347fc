# The status ignored a nearly full disk

**Found by:** an independent tester, which was a model.

**Symptom:** With one nearly full disk of three, every replica was `RESTARTABLE` and the link `replicas` had a spare. Stopping another replica ended all claims.

**Cause:** Both counted ready voters, but new claims need a reachable majority with space.

**Fix:** A replica's status has `disk_nearly_full`, and neither count includes such a voter. `STATE` and the link name the disk.

**Tests:** `TestRestartNeedsAMajorityWithDiskSpace`, `TestStatusAndHealthReportANearlyFullDiskUntilItHasSpace`.

**Reproductions:** `restartable-ignores-nearly-full-disk`.

**Cost:** One API field. A replica of an earlier release counts as having space.

**Failed attempts:** None.
