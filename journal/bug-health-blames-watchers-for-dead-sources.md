# The health report blamed the watchers for dead sources

**Found by.** Independent testers, which were models, in the explorer. Their case W5 has no script.

**Symptom.** After every source was killed, a wallet's page showed "Watchers FAILED" for about 10 s.

**Cause.** A watcher reports the loss of its sources with its next heartbeat, but a source counted as failed only after 10 s of silence.

**Fix.** While a daemon reports a problem, a source counts as failed if the replica's latest call to it failed, or one did in the last 5 s. A new problem counts
against the daemon only once a source has answered a later call.

**Tests.** `TestUnreachableSourceFailsAsSoonAsADaemonReportsAProblem`, `TestWatchersAreTheCauseOnlyWhileASourceAnswers`, and `test/web/explorer-faults.test.js`.

**Cost.** A daemon's own problem shows up to 1 s later, or 6 s if the sources hang. For 5 s after a failed call, it is attributed to the source.

**Failed attempts.** The first fix used only the latest call. The watchers were still named for about 1 s after a kill, 3 to 4 s after a pause, and 1 s after the source returned.
