# A resumed follower lost alerts in a pipe without a reader

**Found by.** Independent testers, which were models. Reproduction: `resumed-follower-loses-alerts-in-closed-pipe`.

**Symptom.** After the reader of `--output` had ended, the follower kept running and advanced its cursors. No restart repeated the `EVENTS_FOUND` row.

**Cause.** A resumed run opened the output for reading too, so it was a reader of its own pipe and never got `EPIPE`. A row also counted as delivered
while it was in the pipe's buffer.

**Fix.** The output is write-only. On Linux, a cursor advances only once the pipe's buffer is empty, also for standard output. TypeScript clears a
cursor before `onChange`, as the CLI does, so that a verdict which reverts after a failed call is reported.

**Tests.** `TestCursorDoesNotPassARowThatThePipeReaderLeftUnread` in `cmd/bcr`, and `typescript/test/follow.test.js`.

**Cost.** With `--cursor`, a stream waits for the pipe's reader after each response; not measured. Rows in a socket's buffer, or in a pipe's on
another system, still count as delivered.

**Failed attempts.** None.
