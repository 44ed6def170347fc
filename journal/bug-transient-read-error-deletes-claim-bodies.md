# A brief read error made replicas delete the bodies of sealed claims

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `transient-read-error-deletes-claim-bodies`.
- **Symptom:** reads of `bodies/` failed with `EIO` for 4 s at a restart. Each replica later deleted its intact segment, and the claim's members were lost.
- **Cause:** the fix of [the unreadable file](bug-unreadable-file-is-never-repaired.md) made a rebuild of the index skip unreadable records for good.
  The collection of orphans took every record that the index lacks for garbage.
- **Fix:** the index records where a replay got `EIO`. The replay is repeated from there every 10 s and before readiness, and that segment is not
  collected meanwhile. The collection also indexes a record of a sealed claim that the index lacks, or keeps its file.
- **Tests:** `TestBodiesReturnOnceTheirSegmentIsReadableAgain`, `TestOrphanCollectionKeepsSealedRecordThatTheIndexLacks`. Both fail without the fix.
- **Cost:** a segment with a bad sector keeps its space, and gets one failing read every 10 s.
- **Failed attempts:** none.
