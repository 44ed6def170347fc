# An upgraded log with every entry could not rebuild a damaged state

Found by an independent tester, which was a model. Reproduction: `upgraded-log-cannot-rebuild-state`. The fix for
`k30-edited-limits-diverge-wiped-replica` caused it.

**Symptom.** After an upgrade, one flipped bit in the state of each replica left only a backup, although no log was compacted.

**Cause.** A log of format 1 with a membership change or an entry of v0.2.0 stores its membership at the index of the upgrade. The first
state has none, so only a snapshot could replace it.

**Fix.** Without a source for a snapshot, recovery applies the log through that index and stores the log's membership there
(`core/rebuild.go`). It does not read `replicas` from the genesis file. Entries from before rules version 2 are replayed only once every other voter
has replied that its state is lost too, because the limits in the file may have been edited.

**Tests.** `TestUpgradedLogWithMembershipChangesRebuildsState` and `TestLogOfEarlyRulesRebuildsStateOnlyIfEveryStateIsLost`.

**Cost.** That last case also needs `bcr cluster vouch`; see `rebuild-under-edited-limits-loses-claim`. Speed was not measured.

**Rejected.** Starting Raft with the file's membership: an edited file would give the replica another quorum during the replay.
