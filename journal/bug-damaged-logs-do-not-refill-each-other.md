# Damaged logs do not refill each other (open)

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `three-flipped-bits-beside-lagging-minority-stop-cluster`.
- **Symptom:** three of five logs each have a flipped bit in another record, which the two intact logs lack because they were behind. No replica becomes ready, and only a restore helps.
  Each record still has two intact copies. No answer is wrong.
- **Cause:** a damaged log discards the entries before its lost record, and is no source for a [refill](bug-three-logs-damaged-near-end-stop-cluster.md).
- **Attempts:** none. A fix would keep that log's committed prefix across restarts and serve it, which changes how the log is stored.
- **Test:** `TestKnownIssueDamagedLogsDoNotRefillEachOther`, which is expected to fail.
