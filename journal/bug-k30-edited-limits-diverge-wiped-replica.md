# A wiped replica replayed the log under edited limits

Found by independent testers, which were models. Reproduction: `k30-edited-limits-diverge-wiped-replica`.

**Symptom.** `limits` was edited in every genesis file during an upgrade from v0.2.0. A wiped replica then refused a seal that the others had applied.

**Cause.** Data of that release has no fingerprint, so the edit went unnoticed, and the replica built its first state from the edited file.

**Fix.** A log of format 1 with entries from before rules version 2 offers no first membership (`preventsReplay`). A state that comes from
the file therefore cannot replay it, and is replaced by a snapshot. If no reachable replica had ever flushed its state at the upgrade, the
file is the only source of the first state, and an edit cannot be detected.

**Tests.** `TestUpgradePrefersSyncedStatesToGenesisFile` and `TestUpgradeWithoutAnySyncedStateUsesInitialMembers`.

**Cost.** Such a registry cannot rebuild a corrupt state from its log alone, just as after its first compaction. No attempt failed.
