# An upgrade with one empty and one stopped replica of five never became ready

Found by an independent tester, which was a model. Reproduction: `upgrade-with-empty-and-stopped-replica-deadlocks`. The fix for
`upgrade-with-empty-replica-deadlocks` was incomplete.

**Symptom.** Five replicas of v0.4.0 were killed before their first flush. One was wiped and one stayed down. With the new release, the four waited indefinitely.

**Cause.** An intact log read the membership from the genesis file only after every voter, or three other intact logs, had replied.
The empty replica would have been the third, but needed the membership from them.

**Fix.** For that decision, a voter without an intact log counts too if its file names the same voters (`recovery/state.go`).
Raft still starts only with enough intact logs.

**Test.** `TestUpgradeWithoutAnySyncedStateRefillsEmptyDiskWhileVoterIsStopped`.

**Cost.** None is known. A log with entries of v0.2.0 needs every voter. No attempt failed.
