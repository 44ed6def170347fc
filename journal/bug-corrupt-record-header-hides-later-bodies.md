# A corrupt record header hid the intact bodies after it

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `corrupt-record-header-hides-later-bodies`, `upgrade-keeps-bodies-after-corrupt-header-hidden`.
- **Symptom:** two of a body's three holders lost `bodies/`. The third had a flipped bit in the header of an earlier record of that segment, and replayed its index.
  The body counted as lost, and `bcr cluster remove` of that replica succeeded. The bytes stay in its file.
- **Cause:** a replay stops at a corrupt header, because a search for the next one could mistake bytes that a client chose for a record.
- **Fix:** a replica that is asked for a body that it lacks [searches its segments](bug-returned-body-segment-is-ignored.md), once. It notes every
  valid header, and returns only a body with the members root that the request names. It never indexes one: the receiver stores it anew. The search skips unreadable
  pages, and then reports no absence.
- **Tests:** `TestFindCopyReturnsTheBodiesAfterACorruptRecordHeader`, `TestFindCopySearchesASegmentThatAnEarlierReleaseReplayed`, `TestForgedRecordInATailHidesNoBody`,
  `TestBadSectorHidesNoOtherBody`. Each fails without its fix.
- **Cost:** the search holds up to one segment in memory. A segment with a read error is
  read again after each check of the segments, if a body is sought. A request for a body has 32 more bytes.
- **Failed attempt:** the first fix searched only from a position that a replay had recorded, which an earlier release did not. It also kept one candidate for each
  claim and skipped its length, so a record forged inside a body hid a real one. One bad sector failed the whole search.
