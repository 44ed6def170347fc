# `submitPlan` ignored its signal for 15 s

Found by an independent tester, a model. Reproduction: `typescript-submit-plan-ignores-abort`.

**Symptom.** With the replicas paused just after the signature, an abort after 1 s took effect after 15 s.

**Cause.** The checks before and after the signature passed no options to their reads.

**Fix.** They pass the options of the call.

**Test.** typescript/test/proven-events.test.js: "every call of submitPlan gets its abort signal".

**Cost.** None.

**Failed attempts.** None.
