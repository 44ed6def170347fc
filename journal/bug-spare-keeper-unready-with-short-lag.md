# A spare keeper with a short lag was unready

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `spare-keeper-unready-with-short-lag`.
- **Symptom:** a keeper whose source was 2 s behind, and which lost every range to another keeper, was unready at each checkpoint after 10 s.
- **Cause:** the timer of its wait for a source was reset only by an attempt that reached the source, so separate waits added up.
- **Fix:** a wait for a later checkpoint starts a new timer if a source has the earlier one.
- **Test:** `TestWaitsForDifferentCheckpointsAddUpOnlyIfTheSourceIsStuck`, which fails without the fix.
- **Cost:** one request for a block in each such attempt.
- **Rejected:** a reset whenever no range is left, which would hide a stuck source.
- **Failed attempt:** asking for a header, which a source has without attestations too (`spare-keeper-ready-with-stuck-source`).
