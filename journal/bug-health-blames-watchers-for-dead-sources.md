# The health report blamed the watchers for dead sources

**Found by.** Independent testers, which were models, in the explorer. Their case W5 has no script.

**Symptom.** After every source was killed, a wallet's page showed "Watchers FAILED" for about 10 s.

**Cause.** A watcher reports the loss of its sources with its next heartbeat, but a source counted as failed only after 10 s of silence.

**Fix.** While a daemon reports a problem, a source counts as failed if the replica's latest call to it failed.

**Tests.** `TestUnreachableSourceFailsAsSoonAsADaemonReportsAProblem`, and `test/web/explorer-faults.test.js`.

**Cost.** None. The watchers can still be named until the replica's own call fails: it calls each second, with a timeout of 5 s.

**Failed attempts.** None.
