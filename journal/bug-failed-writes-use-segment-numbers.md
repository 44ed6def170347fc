# Each failed body write used a segment number

- **Found by:** a lead of an independent tester, which was a model.
- **Symptom:** under a constant `EIO`, the next segment's number rose with each attempt. A listing parses eight digits, so after 10^8 attempts a rebuilt index would have missed the later segments.
- **Cause:** the writer removed the file of a failed attempt, but did not use its number again.
- **Fix:** it reuses the number of a segment whose first write failed. The index has no record of that segment, and a file that remains is skipped.
- **Test:** `TestFailedWritesUseNoSegmentNumbers`, which fails without the fix.
- **Cost:** none. A segment is still closed after a failed read of one of its bodies, or a failed write that follows a successful one. Each such number names a file with bodies.
- **Failed attempts:** none.
