# The test of hung sources counted the URL checks

**Symptom.** "a call to silent sources ends after 1 attempt timeouts" and the case beside it, in `typescript/test/failover.test.js`, counted 8 and 9 attempts instead of 1 and 2, on every run.

**Cause.** Their `fetch` counts every request that is no probe. A later change made the client ask each of the seven URLs for its identity before the first call, and gave the neighboring tests
`answerUrlChecks`, but not these two. The client was right.

**Fix.** They use `answerUrlChecks` too. The timeouts and the expected counts are unchanged.
