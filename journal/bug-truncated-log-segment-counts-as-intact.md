# An emptied last log segment counted as an intact log

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `truncated-log-segment-counts-as-intact`.
- **Symptom:** the newest segment of two of five replicas had length 0, and an acknowledged claim was lost, although its third holder was intact.
- **Cause:** a file without a frame was taken for a crash before the first write. A missing last segment left no trace at all. Both logs then acted as old disks.
- **Fix:** both make the [tail uncertain](bug-k6-damaged-log-tails-lose-acknowledged-claim.md). An empty file names the last segment with a new record.
- **Test:** `TestEmptiedOrMissingLastSegmentMakesTailUncertain`, which fails without the fix. Two tests that count the directory's files now expect that one too.
- **Cost:** each segment takes one more fsync, of the directory.
- **Limit:** a file that is cut exactly between two frames is identical to an old copy, and counts as one.
- **Failed attempt:** the file was first written before the frame, so a kill during a start counted as a torn write, and four of five replicas waited
  (`kill-during-start-stops-four-of-five`). Written after the first frame, which repeats a record, it did so after two kills
  (`two-kills-during-starts-stop-four-of-five`). `TestCrashBeforeTheFirstNewRecordOfASegmentLeavesTheTailCertain` has both.
- **Related:** a last segment that was moved away and back hid the records written meanwhile, which reuse its sequence numbers. That now counts as a lost record, so the log is
  refilled (`TestLastSegmentThatReturnsHidesNoLaterRecord`). It has no reproduction script.
