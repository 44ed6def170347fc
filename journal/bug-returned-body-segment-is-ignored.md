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

## A returned segment whose number was reused

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `returned-segment-with-reused-number-loses-bodies`.
- **Symptom:** the file replaced a newer segment with the same number. Ten of its 20 intact bodies stayed unreadable, and `bcr cluster remove` dropped their last copy.
- **Cause:** the first fix let the index decide where a search starts. That also hid an older duplicate of a corrupt record, and a record that an earlier release had skipped.
  The collection of orphans deleted such a duplicate. A body's lost mark outlasted its recovery, and let `remove` ignore a replica that might have the body.
- **Fix:** a fetch first asks only the indexes. If a majority lacks the body, every replica searches every byte of its segments, in steps of about one segment, and reports
  no absence before the end. This replaces the search of the tails. `remove` waits for it even for a body that is marked as lost. The mark is deleted once the body is present.
  The collection reads the newest record of a claim before it discards an older one.
- **Tests:** `TestFindCopySearchesAReturnedSegmentWhoseNumberWasReused`, `TestFindCopyReturnsAnOlderDuplicateOfACorruptBody`,
  `TestFindCopyReturnsRecordsThatTheIndexLacksWhileTheSegmentGrows`, `TestRecoveredBodyNoLongerCountsAsLost`, `TestPossibleCopyOfALostBodyFailsAVerificationButNotAStart`.
  Each fails without the fix. `TestFindCopyReportsNoAbsenceUntilEverySegmentIsSearched` covers the steps.
- **Cost:** while a body is lost, each replica reads all segments once after each start, keeps 8 bytes for each record, and gets two requests for each attempt.
  A bad sector in any segment then delays `remove` until its file is moved away. A request of an earlier release for an absent body also advances the search.
- **Failed attempts:** the search of the tails.
  The first recheck of a lost body required disk space before it asked the peers, so one lost body blocked `remove` on nearly full disks
  (`lost-body-blocks-removal-of-full-disks`, from an independent tester, which was a model). It now needs space only if a peer returns the body.
  `TestLostBodyFailsTheVerificationOfANearlyFullReplicaOnlyIfAPeerHasIt` fails without that.
- **Failed attempt:** the search read each segment into a buffer of its own, and a replica's memory peaked at 1.1 GB on 3 GiB of segments. It now reuses one of 1 MiB. One run then peaked at 664 MiB, against 109 MiB without a search. The rest was [garbage](bug-body-search-allocates-for-each-offset.md).
