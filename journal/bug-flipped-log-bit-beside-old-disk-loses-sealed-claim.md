# A flipped bit in an old log record, beside one old disk, lost a sealed claim

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `flipped-log-bit-beside-old-disk-loses-sealed-claim`.
- **Symptom:** three of five replicas stored a claim. One came back with an old disk, one had a flipped bit in an earlier record, and the third started late.
  The claim was gone, although the damaged log still had its record. A damaged last record in place of the old disk had the same effect.
- **Cause:** the [entries after the lost record](bug-three-flipped-log-bits-stop-cluster.md) were used only if too few witnesses replied. Otherwise the
  replica recovered like an empty one, and the old disk was one of its witnesses.
- **Fix:** a damaged log is refilled first. Its probe replies name the commit index that it needs, so that the others count no uncertain
  tail while that refill is possible. If it is not, or if the log has lost its end, the replica allows for one old disk. It then needs a reply from every voter, or one more witness, or enough
  witnesses that have finished their own recovery.
- **Tests:** `TestDamagedOlderRecordBesideAnOldDiskLosesNoEntry`, `TestLogThatCannotBeRefilledWaitsForEveryVoterIfItWasTheNewest`,
  `TestDamagedLastRecordsAreNoWitnessesBeforeAnotherLogIsRefilled` and `TestLogThatLostItsEndDistrustsRecoveringWitnesses`. Each lost the entry without the fix.
- **Cost:** if five replicas stop, one stays down and one has a torn last record, the others now wait for the fifth or for one `bcr cluster vouch`. They have the same disks and
  messages as in the loss above, so no protocol can proceed in one case and wait in the other. A replica with a torn log still joins a running majority unaided.
- **Changed test:** `TestTornLastRecordsRecoverUnaided` required that unsafe recovery of four of five. It now has six of seven, and `TestOneVouchEndsTheWaitOfATornLogForALostVoter` has the former case.
- **Failed attempt:** once every voter had replied, the replicas still proceeded below an index that a damaged log knew to be committed (`unrefillable-log-drops-committed-entries`).
  They now wait until an intact log reaches it. If its only copy is gone, that takes a restore or a vouch (`TestNoReplicaProceedsBelowTheCommitIndexOfADamagedLog`,
  `TestOthersWaitForADamagedLogWhoseStateHasTheLastCopy`).
- **Failed attempt:** after such a vouch, the new leader reused the lost entries' term, so the damaged replica took its own for the leader's, and diverged
  (`vouch-for-intact-replicas-diverges-damaged-one`). A vouch now raises the term to the highest that a peer has reported, and a later term ends the wait for that index
  (`TestDamagedLogFollowsReplicasThatGaveUpItsEntries`).
- **Failed attempt:** a holder that was down during the vouch had reported no term (`vouch-without-damaged-replica-diverges-it`), so a vouch raises the term to the Unix time in milliseconds.
  A random gap came first, but did not order two vouches (`given-up-log-with-higher-term-replaces-new-writes`). A replica that
  has committed a given-up entry retried without a message (`replica-with-given-up-entries-never-rejoins`), or fenced for ever (`diverged-replica-fences-cluster-forever`).
  It now stops, offers no copy, and asks for an empty directory (`TestHolderThatMissedAVouchKeepsNoEntryThatItGaveUp`).
- **Failed attempt:** a damaged log with enough witnesses skipped the refill, and never returned to it if one was lost during the fence, while the others waited for it
  (`two-damaged-logs-deadlock-in-fence`). It is now refilled whenever that is possible (`TestDamagedLogsAreRefilledIfAWitnessIsTornDuringTheirFence`).
