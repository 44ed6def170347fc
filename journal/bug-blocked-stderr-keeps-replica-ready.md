# A blocked standard error stopped a replica that stayed ready

Found by an independent tester, which was a model. Reproduction: `blocked-stderr-keeps-replica-ready`.

**Symptom.** With its log on a frozen file system, a leader answered no read but kept `/readyz` at 200. Its watchers stayed with it, so
`CLEAN` ended everywhere.

**Cause.** The event loop logged synchronously, and the status that it publishes had no expiry.

**Fix.** Every command logs through `logqueue.Writer`, which waits at most 10 ms and then queues. Independently, a replica whose event loop
has not run for 2 s is not ready.

**Tests.** `TestDaemonServesWhileItsStandardErrorIsBlocked`, `TestReplicaIsNotReadyWhileItsEventLoopIsBlocked`, and those of `logqueue`.

**Cost.** Lines past 1 MiB are dropped and counted while the output is blocked. A line starts a goroutine; not measured.

**Limits and rejected attempts.** A queue without the wait was rejected, because it loses the last lines before a crash.
