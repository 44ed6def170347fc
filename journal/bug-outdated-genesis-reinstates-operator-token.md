# An outdated genesis file reinstates a rotated operator token (open)

Found by an independent tester, which was a model. Reproduction: `unfreeze-reinstates-rotated-token`.

**Symptom.** A replica that restarts with a genesis file from before `bcr rotate token` accepts the old token again.

**Cause.** The token's hash is only in that file, and a replica cannot tell an earlier hash from a later one.

**Attempts.** No documented procedure [copies such a file to a replica](bug-backup-omits-unfreezes.md). Keeping the hash in the replicated state,
which would remove the cause, was not attempted.

**Test.** `TestKnownIssueOutdatedGenesisReinstatesOperatorToken`, which is expected to fail.
