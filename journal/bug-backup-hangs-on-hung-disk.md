# `bcr backup` and `bcr audit` hung on a replica with a hung disk

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `backup-and-audit-hang-on-hung-disk`.
- **Symptom:** reads of one replica's body segments hung. A backup that chose it was still running after 70 s, although another replica was healthy.
  An audit waited likewise for the state hash of a replica whose disk hung.
- **Cause:** the client left only a replica that answered no probe, and the stream never failed over.
- **Fix:** a replica sends an empty chunk each second in which the backup advances without filling one. The client leaves a stream after 30 s without a message, and starts
  again on the next replica, as it does after any retryable error. A replica ends a state hash that has not advanced for 30 s with `STORAGE_FAILURE`.
- **Tests:** `TestBackupLeavesAHungDiskButNotASlowOne`, `TestStateHashFailsWhileItsReadHangs`. Both fail without the fix.
- **Cost:** chunks have 64 KiB instead of 256 KiB, so that a slow link delivers one within that time. A replica that needs over 30 s to fetch one missing body is left too.
  A backup to a stream cannot start again once it has received data.
- **Failed attempts:** none.
