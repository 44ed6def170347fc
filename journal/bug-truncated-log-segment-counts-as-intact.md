# An emptied last log segment counted as an intact log

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `truncated-log-segment-counts-as-intact`.
- **Symptom:** the newest segment of two of five replicas had length 0, and an acknowledged claim was lost, although its third holder was intact.
- **Cause:** a file without a frame was taken for a crash before the first write. A missing last segment left no trace at all. Both logs then acted as old disks.
- **Fix:** both make the [tail uncertain](bug-k6-damaged-log-tails-lose-acknowledged-claim.md). An empty file names the last segment.
- **Test:** `TestEmptiedOrMissingLastSegmentMakesTailUncertain`, which fails without the fix. Two tests that count the directory's files now expect that one too.
- **Cost:** one empty file is created and one deleted for each segment, with no further fsync. A crash at the start of a segment counts as a torn write.
- **Limit:** a file that is cut exactly between two frames is identical to an old copy, and counts as one.
- **Failed attempts:** none.
