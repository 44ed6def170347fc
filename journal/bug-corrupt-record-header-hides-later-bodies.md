# A corrupt record header hid the intact bodies after it

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `corrupt-record-header-hides-later-bodies`.
- **Symptom:** two of a body's three holders lost `bodies/`. The third had a flipped bit in the header of an earlier record of that segment, and replayed its index.
  The body counted as lost, and `bcr cluster remove` of that replica succeeded. The bytes stay in its file.
- **Cause:** a replay stops at a corrupt header, because a search for the next one could mistake bytes that a client chose for a record.
- **Fix:** the index records where the replay stopped. A replica that is asked for a body that it lacks searches that rest, once, for records with valid
  checksums. It never indexes one: whoever receives such a body verifies it against the members root, and stores it anew.
- **Test:** `TestFindCopyReturnsTheBodiesAfterACorruptRecordHeader`. It fails without the fix.
- **Cost:** the search holds up to one segment in memory.
- **Still open:** a segment that an earlier release replayed has no such record until the index is rebuilt (`upgrade-keeps-bodies-after-corrupt-header-hidden`,
  `TestKnownIssueCorruptTailOfEarlierReleaseIsNotSearched`). Searching each segment beyond its indexed end would cover it, and has not been tried.
- **Failed attempts:** none.
