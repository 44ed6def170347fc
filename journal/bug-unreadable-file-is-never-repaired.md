# A file with a read error was never repaired

Found by independent testers, which were models. Reproduction: `unreadable-file-is-never-repaired`.

**Symptom.** With `EIO` on the reads of one file, a replica retried indefinitely or exited.

**Cause.** Every failed system call counted as a failing disk, never as damage to one file.

**Fix.** A file whose read fails with `EIO`, and fails again when it is reread, is damaged (`failstop.IsUnreadable`). The state goes to
quarantine, and the body index is rebuilt. A log segment is treated as corrupt, and is deleted rather than reused. The later records skip
its sequence numbers, in case it becomes readable first. An unreadable header in a body segment counts as a wrong checksum.

**Tests.** `TestOnlyPersistentReadErrorDiscardsTheState`, `TestUnreadableSegmentIsReplaced` and those in `bodystore/unreadable_test.go`.

**Cost.** A read error that lasts for both reads and then ends costs an unnecessary repair. No attempt failed.
