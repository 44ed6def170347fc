# A TypeScript call outlasted its retry timeout

Found by an independent tester, a model. In `typescript-call-exceeds-retry-timeout`, a call to five paused replicas rejected after 40 s
instead of 15 s.

**Cause.** The retry timeout applied only after every URL had been tried, and each attempt's timeout grew by half.

**Fix.** No attempt starts after the retry timeout, and one that follows a timeout ends at it. Calls to sources and large uploads still try
every URL, because one of their attempts can need longer than the retry timeout. The client did not share the hangs of
`cli-hangs-on-lost-source-response` and `transfer-hangs-after-restore`. Both have a test, and the error names the restore.

**Test.** typescript/test/failover.test.js: "a call to silent replicas starts no attempt after the retry timeout".

**Cost.** A read that every replica needs over 7 s for fails unless the caller raises a timeout.

**Failed attempts.** None.
