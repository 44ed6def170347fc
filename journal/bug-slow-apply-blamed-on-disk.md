# A slow Apply is reported as a stalled disk (open)

- **Found by:** a reading of the code, after [one run of `capacity`](cost-of-the-fixes.md) had 1,174 `STORAGE_FAILURE` errors. That run's logs are gone, so its cause is not established.
- **Symptom:** once one Apply has taken 3 s, the replica refuses with `STORAGE_FAILURE` and "the disk of replica N is stalled", until the Apply ends. The refusal is retryable.
- **Cause:** the consensus core knows only the duration of the job. It recognizes a pause of the whole process, but not a lack of processor time for that job alone.
- **Test:** `TestKnownIssueSlowApplyIsReportedAsAStorageFailure`, in the simulation.
- **Attempts:** `capacity --rate 4000 --duration 45s --watchers 20 --cores-per-replica 0`, with everything on 4 cores, gave 86,841 `OVERLOADED` errors and no `STORAGE_FAILURE`.
  No fix was tried. Reporting every long Apply as `OVERLOADED` would hide a hung disk under `state/`. A fix must time the state's file operations.

These paths return the reason to a write:

| Path | Condition | Without a disk error? |
|---|---|---|
| `core.getRefusal` | One write of the Raft log has taken 750 ms, or 400 ms without a quorum | Yes, on a saturated disk, as documented |
| `core.getRefusal` | One Apply has taken 3 s | Yes: this issue |
| `core.getRefusal`, `registry` | The log or the state got an error, or the state is closed or has an entry of a later release | Only during a shutdown or an upgrade |
| `bodysync.handlePut` | Too many voters cannot store a body. A full queue or a timeout gives `OVERLOADED` instead. | Only during a shutdown |
| `checkDiskSpace` | Less than 256 MiB is free | On a full disk |
| `headers.CheckWritable` | Writes of the header table have failed or hung for its timeout | Only on a hung disk |

Besides these, an operator's command gets it from a state hash that does not advance, and a source or index from a corrupt file.
The first path is the likeliest for that run: its five replicas shared one disk, and a run of v0.4.0 in the same series logged a stalled disk.
