# A replay skipped a body for good after a read error other than `EIO`

- **Found by:** a model, as an unconfirmed lead. It was reproduced before the fix.
- **Symptom:** with `EBADMSG`, `ENOMEM` or `ESTALE` on the read of a body, the replay left it out of the index, and the replica reported it as absent. On the read of a header,
  the index stayed closed. It was reproduced on the store alone.
- **Cause:** only `EIO` was recorded for a later replay. Earlier releases recorded no error at all.
- **Fix:** every failed read is recorded. An upgrade queues each segment for the collection of orphans again, which indexes a sealed claim's record that the index lacks.
- **Tests:** `TestEveryReadErrorOfAReplayIsRecorded`, `TestRecordThatAnEarlierReleaseSkippedIsIndexedAgain`. Both fail without the fix.
- **Cost:** after an upgrade, a replica reads every record header once, in the background. A record that an earlier release skipped counts as absent until the collection
  reaches its segment, which begins at most 262,144 log entries after the last body of that release.
- **Failed attempt:** queuing the segments as expired would have deleted their bodies on a replica that was rebuilding its state. The second test covers that.
