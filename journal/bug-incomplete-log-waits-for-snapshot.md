# A replica with an incomplete log waits for a snapshot that no peer has (fixed)

- **Found by:** an independent tester, which was a model, in 1 of 1,440 runs of `TestRandomFaultsWithDamage`.
- **Symptom:** one of three replicas loses its log, and then its state before it has recovered. The other two restart. No replica recovers, although two logs are intact. No data is lost.
- **Cause:** its new log starts after the lost state's index, so it needs a snapshot of at least that index. The others' stored states are older, and they apply nothing until it is a witness for them.
- **Fix:** it discards that log, and then recovers as an empty disk does. The log's commit index and members are evidence for other replicas, so it does that only once it has enough witnesses, of which one has a log at least as new, and only if no damaged suffix can be refilled.
- **Rejected:** the others could apply their logs while they wait. Their stored commit indexes may still be below the needed one.
- **Test:** `TestIncompleteLogAheadOfEveryStoredStateIsDiscarded`. 300 seeds of `TestRandomFaultsWithDamage` passed.
