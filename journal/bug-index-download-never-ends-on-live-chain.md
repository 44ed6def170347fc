# `bcr index download` could not catch the tail of a live index

Found by an independent tester, a model. Reproduction: `index-download-never-ends-on-live-chain`.

**Symptom.** With an index of 667 MB and a block every 20 ms, 4 of 4 downloads from a healthy source failed after 32 attempts.

**Cause.** Each attempt listed the peer's segments, and then verified the checksums of the whole local copy. The listed tail was gone by then.

**Fix.** A download verifies each local segment once, for all its attempts.

**Test.** `TestDownloadVerifiesEachSegmentOnceForAllItsAttempts` fails without the fix.

**Cost.** Damage that follows a segment's verification is left to the reader's own checksums, as it was after the last attempt.

**Open.** With a round trip of 100 ms and a block every 20 ms, 7 of 9 downloads still fail (`index-download-fails-from-distant-source`): the tail is replaced between
its listing and its request. A fix needs the host to keep a listed tail, and was not tried. See `TestKnownIssueDownloadNeverCatchesAShortLivedTail`.
