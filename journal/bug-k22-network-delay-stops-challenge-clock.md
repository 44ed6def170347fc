# A delay of 200 ms on every replica stops the challenge clock (open)

docs/replication.md described it. It has no reproduction script.

**Symptom.** Writes still commit, but nothing becomes final.

**Cause.** A tick counts only if a majority applies it within a fixed 400 ms, and one round trip takes that long.

**Fix.** Not attempted. A higher bound would count longer outages as time in which a refutation was possible.

**Test.** `TestKnownIssueNetworkDelayStopsChallengeClock`, which is expected to fail.
