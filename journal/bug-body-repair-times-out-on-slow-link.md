# A large body was never repaired over a slow link

**Found by:** a model. It has no reproduction script.

**Symptom:** In a test, every read and every scrub of a body failed when its transfer took longer than the fetch timeout.

**Cause:** Only the copy of missing bodies doubled its timeout. Read repair and the scrub kept 10 s.

**Fix:** Their timeout doubles after each timeout for the same body, up to 320 s.

**Tests:** `TestRepeatedReadSucceedsOnALinkSlowerThanTheFetchTimeout`, `TestScrubRepairsOnALinkSlowerThanTheFetchTimeout`.

**Cost:** A body that only a hung peer holds delays each pass of the scrub by up to 320 s. A read still ends at its caller's deadline.

**Failed attempts:** That fix was incomplete, as a model noticed. A read with a deadline below the transfer time ended each fetch itself, so it succeeded only
once the scrub had reached a corrupt body. Such a read now queues the body, and one background task fetches it. The queue holds 256.
Test: `TestRepeatedReadSucceedsWithADeadlineShorterThanTheTransfer`.
