# An upgraded index adopted a fork of retired attestors

**Found by.** An independent tester, which was a model. Reproductions: `upgraded-index-adopts-fork-of-retired-attestors`.

**Symptom.** An index of v0.4.0 held a block that retired attestors had signed. The upgrade recorded a current checkpoint for it, and it passed a false claim.

**Cause.** An index without `checkpoint.json` adopted the first checkpoint without a check of any block.

**Fix.** Such an index is suspended while each segment is compared with the attested blocks, and segments that differ are rebuilt. That is skipped only if
the index was started in the current attestor epoch of a registry that was never restored.

**Tests.** `TestIndexWithoutACheckpointIsVerifiedOnlyAfterARotation` and `TestForkWithoutACheckpointIsReplacedIfItsEpochMayBeReused`.

**Cost.** An upgraded or downloaded index is out of service once if it predates a rotation, its registry was ever restored, or its writer has only `--descriptor`, for about the time of a build; not measured. Segments hold no
block hashes, so there is no shorter exact check. Other indexes open at once. The verification needs free disk for a copy of the largest segment, and
starts again after a restart. The index stays suspended if it fails, and deleting the directory is then as fast.

**Failed attempts.** The first fix compared only epoch numbers. It adopted a fork unchecked if other attestors had reused its epoch after a restore.
