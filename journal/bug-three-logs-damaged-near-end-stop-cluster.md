# One flipped bit near the end of three logs stopped the cluster

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `three-logs-damaged-near-end-stop-cluster`.
- **Symptom:** three stopped replicas had a flipped bit in the header of the last segment, or in its last record but one. No replica became ready, although no entry was lost.
- **Cause:** a damaged header discarded the segment's intact frames. A [refill](bug-three-flipped-log-bits-stop-cluster.md) copied only committed entries, and the intact logs did not know the last ones to be committed.
- **Fix:** one damaged field of a header follows from the other two and the first frame's marker. A refill also takes the uncommitted entries of a log whose last term is that of the first kept entry.
- **Tests:** `TestDamagedHeaderIsRepairedExactlyOrDetected` and `TestLogsThatLostARecordNearTheirEndAreRefilledWithUncommittedEntries`.
- **Changed tests:** those that need a lost header now damage two of its fields. `TestDamageToAnyByteIsDetectedOrDropsOnlyLastRecord` leaves the header to the new test.
  `TestLogThatCannotBeRefilledWaitsForEveryVoterIfItWasTheNewest` writes 80 entries, because with 40 the lost record had none that the intact logs lacked.
- **Failed attempt:** that refill first ran only if too few witnesses replied. Otherwise the replica dropped its kept entries, which could be the last copy of an acknowledged transfer
  (`recovery-skips-uncommitted-refill-and-loses-transfer`). It now runs whenever it is possible, and the others wait for it (`TestLastCopyOfAnEntryIsKeptIfOnlyUncommittedEntriesCanRefillItsLog`).
- **Failed attempt:** the others then waited for ever if the only such log was a deposed leader's, which lacked a committed entry (`stale-minority-log-deadlocks-refill`).
  That answer now ends the refill (`TestStaleLogThatLacksACommittedEntryDoesNotProlongARefill`).
- **Cost:** none in normal operation.
- **Limit:** a log stays empty if no intact one has its lost entries, or has them only as uncommitted entries before those of a later term.
