# An attestor never confirmed again on a chain with continuous finality

**Found by.** Independent testers, which were models. Reproductions: `attestor-never-leaves-backfill`.

**Symptom.** After an outage of more than one range, attestors kept up with the chain but confirmed no head, so verdicts stayed UNKNOWN.

**Cause.** Each poll prefetched the next range up to its own finalized head. The next poll read a newer head, returned the prefetched range, and so was always behind.

**Fix.** A range that would end at the head is never prefetched. It is fetched by the poll that read that head.

**Tests.** `TestBackfillEndsWhileFinalityAdvancesWithEachPoll`.

**Cost.** The last range of a backfill does not overlap with storing the one before. Not measured.

**Failed attempts.** None.
