# At a steady latency, ready replicas refused every read while the challenge clock ran

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `clock-runs-while-every-read-is-refused`.
- **Symptom:** with 400 ms between replicas, every linearizable read got `NO_QUORUM`. `bcr refute` failed, and with sweep threshold 0 a false claim became `FINAL`. With 200 ms a restarted follower never became ready.
- **Cause:** a read failed once its round was 750 ms old, whatever the latency. The clock's deadline had been raised for such a latency, and this one had not.
- **Fix:** the timeout grows by twice the duration of the last answered round. A round is kept after its readers have failed, so that a late answer is measured too.
- **Test:** `TestReadsAndRestartsSucceedWhileAllReplicasAreDelayed`.
- **Cost:** after a sudden rise of the latency, a replica's reads still fail until the first late answer, and clients retry them.
- **The same mistake elsewhere:** a forwarded write had a fixed 750 ms for its receipt, so at 400 ms a restarted follower never became ready (`restart-never-ready-at-steady-latency`).
  It now has twice the round trip, if that is more. A follower that has fallen behind still needs a round trip below 750 ms, [as documented](../docs/replication.md#restarts-and-lag).
- **Rejected:** doubling the timeout after each failure. A replica that gets no answer at all would then hold each read for 5 s.
