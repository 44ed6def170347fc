# A panic in a batch of verdicts would end the replica

A model found it by reading the code. No input that panics is known, so it has no reproduction script.

**Cause.** net/http recovers a panic only on the request's goroutine. `BatchGetVerdicts` and the certificates evaluate their
wallets on goroutines of their own.

**Fix.** Every evaluation runs under `httpserver.RecoverPanic`, so the call gets `INTERNAL`.

**Test.** `TestPanicInABatchFailsOnlyThatCall`.

**Cost.** One deferred call for each evaluation; not measured.
