# A membership change counted a replica that refuses to join

- **Found by:** an independent tester, which was a model.
- **Reproductions:** `remove-counts-replica-from-before-restore` and `add-hangs-on-replica-from-before-restore`.
- **Symptom:** a minority ran on data from before a restore. `bcr cluster remove` of another voter committed, and the cluster had no quorum until that minority was wiped.
  `bcr cluster add` of such a replica was silent after 100 s. Nothing was lost.
- **Cause:** a replica confirmed that it had every body if its applied index was high enough, although that index belonged to another log. A refused recovery did not count as a stall.
- **Fix:** a replica confirms nothing while its Raft does not run, which includes the time before it learns that it is refused. A refusal, also after a vouch, counts as a stall.
  Both commands now end after 45 s and name the cause, and the removal does not commit.
- **Tests:** `TestRecoveringReplicaConfirmsNoBodies` and `TestCheckLogFailsOnAReplicaThatRefusesToJoin`. Both fail without the fix.
- **Cost:** a membership change waits for the recovery of a restarted replica that it needs. So can the start of a replica whose nearly full disk lacks bodies.
- **Failed attempts:** none.
