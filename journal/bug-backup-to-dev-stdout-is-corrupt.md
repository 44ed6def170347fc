# A backup to /dev/stdout did not restore

Found by an independent tester, a model. Reproduction: `backup-to-dev-stdout-is-corrupt`.

**Symptom.** `bcr backup --force /dev/stdout >FILE` exited 0, and its report overwrote the start of the file.

**Cause.** Only `-` counted as standard output, and the path was opened as a second descriptor with its own offset.

**Fix.** The paths of descriptor 1 count as standard output too.

**Test.** `TestBackupToThePathOfStandardOutputRestores`.

**Cost.** None.
