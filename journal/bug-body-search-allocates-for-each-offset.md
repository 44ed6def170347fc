# The search of the body segments filled the heap with garbage

- **Found by:** a lead of an independent tester, which was a model.
- **Symptom:** a replica peaked at 664 MiB on 3 GiB of segments. A repetition with 28 GiB peaked at 650 MiB.
- **Cause:** each offset that matched the format version, one in 256, allocated a header and an error. A replica allows 512 MiB of uncollected garbage, so the peak did not grow with the
  segments, and the documented bound held.
- **Fix:** the search compares the header's checksum in place first. One run then peaked at 87 MiB after 3 GiB, and at 348 MiB after 28 GiB. Each segment still takes a new buffer of 1 MiB.
- **Test:** `TestSearchAllocatesNothingForAnOffsetWithoutAHeader`, which fails without the fix.
- **Cost and failed attempts:** none.
