# A rebuild from a log of v0.2.0 under edited limits lost a sealed claim

Found by an independent tester, which was a model. Reproduction: `rebuild-under-edited-limits-loses-claim`. The fix for
`upgraded-log-cannot-rebuild-state` caused it.

**Symptom.** `limits.min_bond` was raised before an upgrade from v0.2.0, and later every state was damaged. The replicas became ready without a sealed claim.

**Cause.** Recovery replayed the log from the genesis file, which v0.2.0 did not protect from edits.

**Fix.** That rebuild waits for `bcr cluster vouch`, which permits only the replay and skips no other step of recovery (`recovery/state.go`).
At the upgrade itself, a log of v0.2.0 without a flushed state waits for every voter, since a stopped one may have a state.

**Tests.** `TestLogOfEarlyRulesRebuildsStateOnlyIfEveryStateIsLost` and `TestUpgradeFromEarlyRulesWaitsForStoppedVoterWithSyncedState`.

**Cost.** Both cases wait for the operator even if the file is unedited.

**After a crash.** An upgrade after a crash of v0.2.0 replayed the unflushed entries under the present file. It now waits for `bcr cluster vouch` unless the file
[predates the data](bug-edited-genesis-replicas-split-brain.md#an-equal-edit-of-every-file) (`TestUpgradeAfterCrashReplaysUnderUnverifiedGenesisOnlyAfterVouch`).
Adding the chain id counts as an edit, so that upgrade usually costs one vouch.
