# The Go client's attempt timeout did not grow

**Found by.** Independent testers, which were models.

**Symptom.** A call that needs 4 s failed five times at 3 s.

**Cause.** The timeout can be extended, so it is a cancellation whose cause is `DeadlineExceeded`. Connect reports `ctx.Err()`, which is `Canceled`. For the same
reason the replica was not marked as failed. Only multiplexed calls returned the cause. TypeScript was correct.

**Fix.** `sendAttempt` converts the error by the context's cause.

**Tests.** `TestAttemptTimeoutGrowsUntilASlowCallSucceeds`, and its equivalent in `failover.test.js`.
