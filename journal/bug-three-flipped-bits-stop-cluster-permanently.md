# Damage to the state discarded an intact log

Found by independent testers, which were models. Reproduction: `three-flipped-bits-stop-cluster-permanently`.

**Symptom.** One flipped bit in the state of each of three replicas stopped a cluster of five until a restore.

**Cause.** A corrupt state restarts at genesis. The core then reset the compacted log to match it, so the replica counted as an empty
disk, and three of those wait for each other.

**Fix.** The log stores its epoch and a membership, so it can describe itself without the state. It stays intact and counts as a witness,
and the replica copies a snapshot from any member that reports a usable state (`recovery/state.go`). If the damage is found while the
process runs, it needs no witnesses afterwards, because its log was already recovered.

**Tests.** `TestLostStatesAreCopiedFromTheLastIntactOne`, `TestReplicaWithLostStateWitnessesForEmptyDisks` and `TestRandomFaultsWithDamage`.

**Cost.** Raft log format 2. No attempt failed.

**Logs of format 1** name neither epoch nor members. If the state is lost at the upgrade, the log is kept until enough witnesses can replace it. Without
them, a snapshot supplies both once every voter has replied and none reports a restore (`TestStatesLostAtAnUpgradeAreCopiedFromTheIntactOnes`). That
assumes that the remaining states are not all from before a restore.

**Restored registries.** In a restored registry, entry ids overlap between epochs, so such a log may be from before the restore, and must not be a witness. If most states
are lost at that start, the replicas keep their logs and [wait for a vouch](bug-restored-registry-waits-after-upgrade.md).

The reproduction of the case at an upgrade is `damaged-states-at-upgrade-discard-logs`.
