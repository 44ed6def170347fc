# A rotation's copy step overwrote live data after a restore

Found by an independent tester, a model. Reproduction: `rotation-copy-overwrites-restored-data`.

**Symptom.** After a restore, `bcr rotate` told the operator to copy each replica's files to its host. A copy of the whole directory overwrote the state on every
replica, and the claims since the restore were lost.

**Cause.** `replica-N` of a restored cluster directory still held the backup's `data/`, whose files have the names of the live ones.

**Fix.** Every `bcr rotate` step refuses while a replica's `data/` has a state and no log. The restore of every release writes that, and a replica that starts there creates a log.

**Test.** `TestRotationRefusesWhileAReplicaDirectoryHoldsRestoredData` fails without the fix.

**Cost.** One more step after a restore: deleting those directories.

**Rejected.** The manifest `RESTORED` cannot mark them, because the releases wrote none.
