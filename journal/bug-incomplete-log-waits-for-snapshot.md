# A replica with an incomplete log waits for a snapshot that no peer has (open)

- **Found by:** an independent tester, which was a model, in 1 of 1,440 runs of `TestRandomFaultsWithDamage`.
- **Symptom:** one of three replicas loses its log, and then its state before it has recovered. The other two restart. No replica recovers, although two logs are intact. No data is lost.
- **Cause:** its new log starts after the lost state's index, so it needs a snapshot of at least that index. The others' stored states are older, and they apply nothing until it is a witness for them.
- **Workaround:** empty that replica's data directory.
- **Attempts:** none. It could discard an incomplete log that no snapshot can serve. But that log's commit index and members are evidence for the others' recovery, so the change needs its own proof and seeds.
- **Test:** `TestKnownIssueIncompleteLogWaitsForASnapshotThatNoPeerHas`, which is expected to fail.
