# One flipped bit kept a restored cluster from starting, and nothing named it

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `flipped-bit-stops-restored-cluster`.
- **Symptom:** all five replicas ran, and each said that it waited for all five to run.
- **Cause:** the restore's manifest had only sizes. The corrupt state restarted empty, and a first start needs equal states.
- **Fix:** the manifest has checksums, so that replica exits and names the file. A waiting replica names those with another state.
- **Tests:** `TestRestoredReplicaServesOnlyTheRestoredData`, which fails without the fix, and `TestFirstStartNamesAReplicaWithAnotherState`.
- **Cost:** the restore and the first start each read the restored files once more.
- **Rejected:** starting without that replica. Only unanimity shows that no replica holds a log.
- **Failed attempts:** none.
