# A forked source before a lagging one stopped the watermark

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `forked-source-before-lagging-one-stalls-watermark`.
- **Symptom:** with a first source on a fork and a second one two blocks behind, `CLEAN` became `PENDING` for as long as the lag lasted.
- **Cause:** the joined error had the first source's reason, `INVALID_PROOF`, so the watcher dropped each pair of checkpoints before the second source reached it.
- **Fix:** the watcher keeps the pair if any source answered `RANGE_NOT_COVERED`.
- **Test:** `TestWatermarkAdvancesWithAForkedSourceBeforeALaggingOne`.
- **Cost:** the pair of a forked index is retried, at growing intervals, until every source that answers has reached it.
- **Failed attempts:** none.
