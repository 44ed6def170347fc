# Recovery asked only the replica with the full disk for a snapshot

Found by independent testers, which were models. Reproduction: `recovery-retries-only-the-failed-snapshot-source`.

**Symptom.** A returning replica sent every snapshot request to a replica whose state had failed, so a healthy majority never formed.

**Cause.** The source was the follower with the highest commit index. Its reply did not mention the failure, and each attempt forgot the last.

**Fix.** A probe reply says whether the state is usable. The source of a snapshot is chosen apart from that of the log, and both choices
prefer the replicas with the fewest failed copies.

**Test.** `TestRecoveryTriesAnotherSnapshotSource`.

**Cost.** One field of the peer protocol. No attempt failed.
