# Two damaged last log records lost an acknowledged claim

Found by independent testers, which were models. Reproduction: `k6-damaged-log-tails-lose-acknowledged-claim`.

**Symptom.** Three of five replicas stored a claim, and a bit flipped in the last record of two. Those two and the two without the claim
elected a leader, which overwrote the last copy.

**Cause.** An unreadable last frame was taken for a torn write, so the two logs counted as witnesses for each other.

**Fix.** Such a log is `TailUncertain`, durably, until its recovery ends. It counts as a witness only once every voter has replied. The
floor then covers each surviving copy, and a power loss that tears every log still recovers unaided. In a reused segment, a frame that
lost its marker looked like old content, so a terminator follows the last frame there.

**Tests.** `TestDamagedLastRecordsDoNotWitnessForEachOther`, `TestTornLastRecordsRecoverUnaided` and `TestRandomFaultsWithDamage` in the
simulation, and `TestDamagedLastRecordMakesTailUncertain`. The reproduction required the four to be ready before the holder of the last
copy starts. They must wait for it, so the rerun left out that requirement.

**Cost.** With two torn logs of five and one voter down, the cluster waits for that voter or for `bcr cluster vouch`. Raft log format 2,
with one more write of 8 bytes for each record in a reused segment, and no more fsyncs. Speed was not measured.

**Rejected.** Taking a frame that the end of the file cuts short for a certain tear: a damaged length or file size looks the same.
A file that is cut exactly between two frames remains an old disk.
