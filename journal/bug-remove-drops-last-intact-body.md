# `bcr cluster remove` dropped the last intact copy of a body

- **Found by:** a model, as an unconfirmed lead. It was reproduced before the fix.
- **Symptom:** one bit of a body was flipped on four of five replicas before the scrub reached it. The removal of the fifth succeeded, and the body was then unreadable everywhere.
- **Cause:** a replica counted as a holder of every body that its index listed.
- **Fix:** before a removal, each remaining voter reads all of its bodies, once for each command. A failed read marks the segment as damaged, so the body counts as missing and is copied.
- **Tests:** `TestRemovalKeepsTheLastIntactCopyOfABody`, which fails without the fix, and `TestWaitVerifiedReplacesDamagedBodiesOnceForEachStartIndex`.
- **Cost:** a removal lasts as long as a majority needs to read its `bodies/`, one body at a time and without a rate limit. A repeated command starts that again.
  That time was not measured on a large store.
- **Failed attempts:** none.
