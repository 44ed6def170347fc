# A book got no verdict on a slow uplink

Found by an independent tester, a model. Reproduction: `book-fails-on-slow-uplink`.

**Symptom.** `bcr verdict --wallets` with 60,000 wallets exited 1 without a row at 2 Mbit/s, twice the documented minimum.

**Cause.** It sent 16 batches of 88 kB at once. They shared the link, timed out together, and began again.

**Fix.** It starts with one batch in flight, and uses the window of `ClaimBook`: one more after each batch that takes at most 750 ms longer than the fastest, and one fewer otherwise.

**Test.** `TestBatchesInFlightFitTheUplink` fails without the fix.

**Cost.** Four rounds of requests pass before 16 batches are in flight.

**Failed attempt.** At first only a batch's own time counted. With BBR at 1.3 Mbit/s, quick batches then grew the window while others starved, and 6 of 13 runs failed
(`book-still-fails-on-buffered-uplink`). The age of the oldest batch in flight now counts, and 80 of 80 pass. See `TestQuickBatchesDoNotGrowTheWindowWhileOneStarves`.
