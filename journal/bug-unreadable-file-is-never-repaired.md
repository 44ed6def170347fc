# A file with a read error was never repaired

Found by independent testers, which were models. Reproductions: `unreadable-file-is-never-repaired`, and for the failed attempts
`transient-read-error-discards-intact-logs`, `transient-read-error-quarantines-every-state`, `two-bad-sectors-block-restart`,
`state-read-error-beside-old-disk-stops-cluster`, `three-unreadable-states-stop-cluster`, `read-error-beside-old-disk-loses-sealed-claim` and `read-error-beside-flipped-log-bit-loses-sealed-claim`.

**Symptom.** With `EIO` on the reads of one file, a replica retried indefinitely or exited.

**Cause.** Every failed system call counted as a failing disk, never as damage to one file.

**Fix.** A file whose read fails with `EIO`, and fails again when it is reread, is damaged (`failstop.IsUnreadable`). The state goes to
quarantine, and the body index is rebuilt. A log segment is treated as corrupt, and is deleted rather than reused. The later records skip
its sequence numbers, in case it becomes readable first. An unreadable header in a body segment counts as a wrong checksum.
A state or log is discarded only if a majority of the voters is ready meanwhile, so only a minority can discard at once.

**Tests.** `TestOnlyPersistentReadErrorDiscardsTheState`, `TestUnreadableSegmentIsReplaced`, `TestUnreadableStateIsReplacedOnlyWhileAMajorityHasRecovered`,
`TestUnreadableLogIsReplacedOnlyWhileAMajorityHasRecovered` and those in `bodystore/unreadable_test.go`.

**Cost.** A read error that lasts for both reads and then ends costs an unnecessary repair. Without that majority, or at a start after every replica
of the genesis file was replaced, the replica names the file and waits for the disk or the operator.

**Failed attempts.** The first fix discarded without asking. Read errors for 3 s on three of five starting replicas then destroyed their intact logs, and only a restore helped.
The second required a linearizable read from the others. After a restart of all five with two bad sectors, the other three waited for those two, and they for the read.
The third counted the replicas that had opened their data. An old disk or a damaged last record then counted, and the only log with an acknowledged claim, or the only
current state, was discarded. A replica cannot tell that case from two bad sectors. So after a restart of all five, those wait for the operator, as two replicas that are down do (K21).
