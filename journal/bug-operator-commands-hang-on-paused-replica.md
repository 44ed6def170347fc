# The operator's commands hung on a paused replica

**Found by:** an independent tester, which was a model.

**Symptom:** `bcr audit` and about a third of the `bcr cluster` commands were still running after 45 s.

**Cause:** Every administrative call had the 6-hour timeout that `AddReplica` needs, and nothing detected silence.

**Fix:** Such a call, including a backup, probes its replica first, and again while it waits. It ends after 12 s without an answer.

**Tests:** `TestAdminCallEndsWhenItsReplicaIsPaused`.

**Reproductions:** `operator-commands-hang-on-paused-replica`, `backup-hangs-on-paused-replica`.

**Cost:** One more request before each administrative call, and 3 s for each paused replica that it tries.

**Failed attempts:** None.
