# A steady slow fsync stops the challenge clock (open)

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `steady-slow-fsync-stops-challenge-clock`.
- **Symptom:** with an fsync of 500 ms on every replica, writes commit within 1 s, but the clock stops, so nothing becomes final. It ran at 52% with 350 ms, and at 93% with 200 ms. No answer is wrong.
- **Cause:** the log writes one record at a time, so a tick waits for one to two fsyncs. That varies by more than the 300 ms that a report may exceed the steady latency.
- **Attempts:** none. To the clock this equals a majority that stops for 500 ms again and again, during which it must not run. A wider allowance would weaken that promise, and overlapping log writes would be a new design.
- **Test:** `TestKnownIssueSlowFsyncStopsChallengeClock`, which is expected to fail.
