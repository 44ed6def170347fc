# A restored registry never started if most states were lost at the upgrade

It was a known issue, from a model's review of recovery. It has no reproduction script.

**Symptom.** With one intact state and every log intact, the replicas waited indefinitely, and refused `bcr cluster vouch`.

**Cause.** A log of format 1 names no epoch, so without its state it may be from before the restore. Entry ids overlap between epochs, and two restores of one
backup even have the same base, so no comparison with a peer decides that.

**Fix.** Once every voter has replied, the replica asks for `bcr cluster vouch`. That confirms only the epoch: it copies a snapshot, keeps its log, and recovers as usual.

**Test.** `TestRestoredRegistryStartsAfterVouchIfMostStatesAreLostAtAnUpgrade`.

**Cost.** One vouch for each such replica.
