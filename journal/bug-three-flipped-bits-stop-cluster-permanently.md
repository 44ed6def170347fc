# Damage to the state discarded an intact log

Found by independent testers, which were models. Reproduction: `three-flipped-bits-stop-cluster-permanently`.

**Symptom.** One flipped bit in the state of each of three replicas stopped a cluster of five until a restore.

**Cause.** A corrupt state restarts at genesis. The core then reset the compacted log to match it, so the replica counted as an empty
disk, and three of those wait for each other.

**Fix.** The log stores its epoch and a membership, so it can describe itself without the state. It stays intact and counts as a witness,
and the replica copies a snapshot from any member that reports a usable state (`recovery/state.go`). If the damage is found while the
process runs, it needs no witnesses afterwards, because its log was already recovered.

**Tests.** `TestLostStatesAreCopiedFromTheLastIntactOne`, `TestReplicaWithLostStateWitnessesForEmptyDisks` and `TestRandomFaultsWithDamage`.

**Cost.** Raft log format 2. A state that is found corrupt at the very first start on a log of format 1 still empties that log, which
names neither its epoch nor its members. No attempt failed.
