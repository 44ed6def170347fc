# A power loss could drop a follower's new output and keep its cursor

Found by an independent tester, a model. Reproduction: `follow-output-directory-not-synced`.

**Symptom.** With `--output` and `--cursor` in different directories, on a disk that keeps only synced entries, a liquidated wallet had no row after the restart.

**Cause.** The follower synced the output file, and not the directory in which it had created it.

**Fix.** With `--cursor`, it syncs the entries that lead to the output before its first row.

**Test.** `TestOutputIsRefusedIfItsDirectoryEntryCannotBeSynced` fails without the fix. It shows that the sync is attempted; only the reproduction loses power.

**Cost.** A few directory syncs at each start.
