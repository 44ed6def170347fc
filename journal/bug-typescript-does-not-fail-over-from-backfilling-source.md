# One source's refusal ended a TypeScript plan

Found by an independent tester, a model. In `typescript-does-not-fail-over-from-backfilling-source`, half of the plans failed although one
of two sources was current.

**Cause.** Sources used the replicas' rule that a refusal ends the call. Replicas share one state, but sources do not.

**Fix.** A source's refusal holds only for its URL. If a response fails the plan's checks, each source in turn prepares the whole plan.

**Test.** typescript/test/failover.test.js: "a call moves to the next source after a refusal". test/web/package.test.js: "a source whose
claim fails a check is replaced by the next".

**Cost.** A plan that every source refuses costs two calls for each source.

**Failed attempts.** None.
