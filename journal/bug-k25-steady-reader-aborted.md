# A reader at the minimum rate was aborted while its class was full

The project's own load tests found it: see [admission.md](admission.md). It has no reproduction script.

**Symptom.** 2 of 10 clients that read at 128 to 200 kB/s were aborted, although docs/limits.md requires only 128 KiB/s.

**Cause.** The reader's kernel opens its receive window in steps of about 128 KiB. On a bare socket with a reader of 128 KiB/s, one write blocked for 0.96 to 1.0 s. A full pool revoked a request after 1 s without progress.

**Fix.** A response has 2 s.

**Test.** `TestReaderAtTheMinimumRateIsNotAbortedInAFullClass`. The original load test was not repeated.

**Cost.** An unread response holds contended memory for 1 s longer.

**Failed attempt.** A `TCP_NOTSENT_LOWAT` of 16 KiB left the wait at 0.9 to 1.0 s.

**Not covered.** A reader that has enlarged its receive buffer may open its window in larger steps.
