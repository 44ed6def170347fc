# A read error made replicas take a body for lost

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `remove-takes-read-error-for-lost-body`.
- **Symptom:** reads of body segments failed with `EIO` on a body's three holders. The other replicas became ready without it, and `bcr cluster remove` removed every holder.
- **Cause:** a replica answered `NOT_FOUND` for a body that it could not read, or that was in a segment which a read error had left unindexed. A replica also counted itself as lacking the body.
- **Fix:** `Store.FindCopy` reports an absence only if no failed system call can hide a copy. Otherwise the peer answers `STORAGE_FAILURE`, and is awaited like a disconnected one.
- **Tests:** `TestCopyMissingFailsWhileTheOnlyHolderHasAReadError`, `TestFindCopyReportsNoAbsenceWhileASegmentIsUnindexed`.
- **Cost:** if no replica can supply a body and one has a permanent read error, those that lack the body stay unready until the operator moves the named file away.
- **Failed attempts:** none.
