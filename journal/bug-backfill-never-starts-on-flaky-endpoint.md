# A backfill stored nothing if the endpoint sometimes returned null

**Found by.** An independent tester, which was a model. Reproductions: `backfill-never-starts-on-flaky-endpoint`.

**Symptom.** With null for 2% of the requests by height, no block was attested in 60 s.

**Cause.** Linking blocks to a finalized header needs up to 1,024 headers without a failure, and a null result was not retried.

**Fix.** A single block whose header or receipts are missing is requested up to six times.

**Tests.** `TestBackfillAsksAgainForHeadersAndReceiptsThatOneNodeLacks`.

**Cost.** Each request for a pruned block waits five times 250 ms before the source reports it.

**Failed attempts.** None.
