# An orphaned block was attested

**Found by.** Independent testers, which were models. Reproductions: `lagging-node-orphan-block-attested`, `long-fork-is-not-latched`.

**Symptom.** Behind a load balancer, a lagging node returned its unfinalized, reorganized head for a height that another node had finalized. That block became the
registry's checkpoint, and a liquidated wallet was CLEAN. Also, a conflicting finalized chain whose head was more than one range ahead was not treated as a fork.

**Cause.** A range of blocks was compared with the finalized hash only if it reached the finalized height. The prefix of a failed range, and every range of a backlog, was
linked only to its parent.

**Fix.** Every range ends at an anchor: the finalized header, or an ancestor found by reading headers backward from it (internal/source/evm/anchors.go). The prefix of a
failed range is kept only if the remaining headers link it to the anchor. Unlinked blocks never leave the endpoint's client, so a parent that differs from the stored
block always proves a fork.

**Tests.** `TestOrphanedBlocksOfALaggingNodeAreNotStored` and `TestForkWhoseHeadIsSeveralRangesAheadIsNotFollowedAgain`. `TestSyncStopsAtFaultyBlock` expected an unlinked
prefix to be stored in two of its cases, and expects none there.

**Cost.** A backlog of more than one range takes three calls a block instead of two, and stores nothing until its headers have been read. The anchors are in memory, so a
restart reads the missing blocks' headers again. The backfill rate was not measured.

**Failed attempts.** None. Storing blocks provisionally would save the second read, but needs truncation in the block store and in an attestor's header log, whose safety
rests on being append-only.
