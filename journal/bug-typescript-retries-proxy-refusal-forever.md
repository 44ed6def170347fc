# The TypeScript client resent a claim that a proxy refused

Found by an independent tester, a model. In `typescript-retries-proxy-refusal-forever`, a claim that got HTTP 413 was uploaded without end.

**Cause.** Any HTTP status without an `ErrorDetail` counted as a lost response, so the write stayed unknown and retryable.

**Fix.** The statuses that Go's `isProxyRefusal` lists are refusals. A URL that refused gets no further attempt of the call, and the call
ends once all have refused. 429 is a retryable `OVERLOADED`. A stream and a gateway's claim move on to other URLs. A browser hides a refusal
that lacks CORS headers, so there the outcome stays unknown.

**Test.** typescript/test/failover.test.js: "a write with a refusal by every proxy" and the cases beside it.

**Cost.** None known; not measured.

**Failed attempts.** None.
