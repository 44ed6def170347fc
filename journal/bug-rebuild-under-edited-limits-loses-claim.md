# A rebuild from a log of v0.2.0 under edited limits lost a sealed claim

Found by an independent tester, which was a model. Reproduction: `rebuild-under-edited-limits-loses-claim`. The fix for
`upgraded-log-cannot-rebuild-state` caused it.

**Symptom.** `limits.min_bond` was raised before an upgrade from v0.2.0, and later every state was damaged. The replicas became ready without a sealed claim.

**Cause.** Recovery replayed the log from the genesis file, which v0.2.0 did not protect from edits.

**Fix.** That rebuild waits for `bcr cluster vouch`, which permits only the replay and skips no other step of recovery (`recovery/state.go`).
At the upgrade itself, a log of v0.2.0 without a flushed state waits for every voter, since a stopped one may have a state.

**Tests.** `TestLogOfEarlyRulesRebuildsStateOnlyIfEveryStateIsLost` and `TestUpgradeFromEarlyRulesWaitsForStoppedVoterWithSyncedState`.

**Cost.** Both cases wait for the operator even if the file is unedited.

**Open.** An upgrade after a crash of v0.2.0 replays the unflushed entries under the present file (`TestKnownIssueUpgradeAfterCrashReplaysEarlyRulesWithoutVouch`).
A refusal was not attempted, because it would stop every such upgrade, with an unedited file too.
