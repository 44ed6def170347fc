# An upgraded index adopted a fork of retired attestors

**Found by.** An independent tester, which was a model. Reproductions: `upgraded-index-adopts-fork-of-retired-attestors`.

**Symptom.** An index of v0.4.0 held a block that retired attestors had signed. The upgrade recorded a current checkpoint for it, and it passed a false claim.

**Cause.** An index without `checkpoint.json` adopted the first checkpoint without a check of any block.

**Fix.** If such an index was started in an earlier epoch, it is suspended while each segment is compared with the attested blocks. Segments that differ are rebuilt.

**Tests.** `TestIndexWithoutACheckpointIsVerifiedOnlyAfterARotation`.

**Cost.** An upgraded or downloaded index that predates a rotation is out of service once, for about the time of a build; not measured. Segments hold no
block hashes, so there is no shorter exact check. Other indexes open at once.

**Failed attempts.** None.

**Still open.** Such an index records only an epoch number, so it is adopted unchecked if other attestors reuse that epoch after a restore
(`TestKnownIssueForkedIndexWithoutCheckpointIsAdoptedInReusedEpoch`). That case has no reproduction script, and no fix was attempted.
