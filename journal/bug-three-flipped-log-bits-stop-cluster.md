# One flipped bit in an old log record of three replicas stopped the cluster

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `three-flipped-log-bits-stop-cluster`.
- **Symptom:** after a restart of all five, no replica became ready, although two logs were intact and the others had every later record. Only a restore helped.
- **Cause:** a log with a lost record counted as an empty disk, and recovery needs three witnesses.
- **Fix:** the entries after the lost record are kept. The replica copies committed entries from any intact log until they
  reach its own, appends those, and is a witness again. A distinct gap in the record numbers lets a later start find the kept entries too.
- **Test:** `TestLogsWithDamagedOlderRecordsAreRefilledFromAnIntactOne`, in which only the damaged logs have the last acknowledged entry. It fails without the fix.
- **Cost:** none in normal operation.
- **Limit:** a lost record that [no intact log has](bug-three-logs-damaged-near-end-stop-cluster.md) may have held the only copy of an entry, so that log stays empty.
- **Failed attempt:** five short runs at first reused the segments with the kept entries (`short-runs-delete-kept-log-suffix`). They now stay until the
  log is whole (`TestSuffixOutlastsRestartsUntilTheLogIsComplete`).
- **Rejected:** treating the damage as a compaction. The lost record may hold a membership change, without which the log would name the wrong voters.
