# A restore could end in an empty registry that passed the audit

**Found by:** an independent tester, which was a model.

**Symptom:** After a restore into a directory with `hosts/`, the hosts started an empty registry. The status and the audit exited 0.

**Cause:** The restore ignored `hosts/`, no replica knew that it should have restored data, and neither command compared the registry id.

**Fix:** The restore refuses such a directory. It writes its epoch to `replica.json`, and a replica that catches up to another epoch exits.
The status, the audit and the backup compare the registry id with the genesis file. The audit compares the ready replicas' memberships,
and reads a body a second time before it calls it unreadable, since an outage may just have ended.

**Tests:** `TestRestoreRefusesADirectoryWithHostFiles`, `TestRestoredReplicaServesOnlyTheRestoredData`, `TestCommandsNoticeAnotherRegistry`,
`TestEachDefectIsReported`, `TestOutageThatEndsAfterABodyIsNotAViolation`.

**Reproductions:** `restore-leaves-host-files-of-empty-registry`, `audit-reports-outage-as-unreadable-body`.

**Cost:** One more read for each replica in the status. The audit waits twice for a lost body.

**Failed attempts:** None.
