# An upgrade with an empty replica and no flushed state never became ready

Found by an independent tester, which was a model. Reproduction: `upgrade-with-empty-replica-deadlocks`. The fix for
`edited-genesis-replicas-split-brain` caused it.

**Symptom.** Three replicas of v0.4.0 were killed before their first flush, and one was wiped. With the new release, all three waited indefinitely.

**Cause.** The intact replicas read the membership from the genesis file only after enough intact logs had replied, which included the
empty one. That one needed the membership from them.

**Fix.** The file is also read once every other voter has replied that it has no usable state, whether its log is intact or not
(`recovery/state.go`). No better source can exist then. Raft still starts only with enough witnesses.

**Test.** `TestUpgradeWithoutAnySyncedStateRefillsEmptyDisks`.

**Cost.** None is known. No attempt failed.
