# A body segment that was moved away and back was ignored

- **Found by:** an independent tester, which was a model.
- **Symptom:** the only holder of three bodies rebuilt its index while their segment was away. They stayed lost after the file was put back.
- **Cause:** a replay never returns to an earlier segment. Three related faults showed in tests of the store: the writer could reuse the number of the returned file and
  empty it, a second loss of the file went unnoticed, and a file renamed to `N.bodies.SUFFIX` was still listed as segment N.
- **Fix:** the [search of the tails](bug-corrupt-record-header-hides-later-bodies.md) covers every segment file, and lists them again after each check of the segments. The writer
  skips the numbers of existing files. The check records the size of a damaged segment that has grown. Only exact names are segments.
- **Tests:** `TestSegmentThatWasAbsentDuringAReplayIsFoundOnceItIsBack`, `TestSecondLossOfASegmentResetsTheCursor`. Both fail without the fix.
- **Cost:** the returned bodies are stored anew, so they take their space twice.
- **Failed attempts:** none.
