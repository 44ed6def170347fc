# An upgraded source adopted its index of a fork

**Found by.** An independent tester, which was a model. Reproduction: `upgraded-source-adopts-index-of-fork`.

**Symptom.** A source of v0.4.0 indexed a fork, and its `blocks/` and `headers/` were then replaced with correct ones. After the upgrade it named a current
checkpoint for the fork's blocks. A false claim became `FINAL`, and a liquidated wallet was `CLEAN`.

**Cause.** The source compared only the index's checkpoint with the header log. It kept an index without a checkpoint, and the blocks above one.

**Fix.** Before it stores a checkpoint, a source discards an index that has a block which the previous checkpoint does not cover.

**Test.** `TestForkThatTheIndexCheckpointDoesNotCoverIsRebuilt`.

**Cost.** Each source of v0.4.0 or earlier rebuilds its index once, and is not ready meanwhile. That needs the registry or a threshold of the attestors. It is a part
of `bcr source build`, and was not measured separately.

**Failed attempts.** None. A verification of the segments was rejected: it takes as long as a rebuild, needs more disk, and does not resume after a restart.
