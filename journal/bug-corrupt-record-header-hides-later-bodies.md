# A corrupt record header hides the intact bodies after it

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `corrupt-record-header-hides-later-bodies`.
- **Symptom:** two of a body's three holders lost `bodies/`. The third had a flipped bit in the header of an earlier record of that segment, and replayed its index.
  The body counted as lost, and `bcr cluster remove` of that replica succeeded. The bytes stay in its file.
- **Cause:** a replay stops at a corrupt header, because a search for the next one could mistake bytes that a client chose for a record.
- **Still open:** `TestKnownIssueCorruptRecordHeaderHidesLaterBodies`. No fix has been attempted. A search of the rest for the claim's id is safe only
  if its result is verified against the members root before it is indexed, and it must not read the segment again for every missing body.
