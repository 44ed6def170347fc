# A paged history was complete but lacked a liquidation

**Found by.** Independent testers, which were models. Reproduction: `history-page-boundary-omits-event`. They found the case of a freeze by reading
the code.

**Symptom.** A page ended inside a block, and a claim on that block became final before the next page. Its first event was on no page. A history was
also complete in a frozen registry.

**Cause.** A page counted its whole first block as complete, although an older view had supplied a part of it. `ReadHistory` ignored a freeze.

**Fix.** The page token records whether the split block lacked final coverage, and that block is then outside the complete ranges. A frozen registry
has no complete range. The token also has the epochs, so a restore or an unfreeze between two pages is an error.

**Tests.** `TestBlockThatBecameFinalBetweenItsPagesIsNotComplete` and `TestHistoryIsNotCompleteDuringOrAcrossAFreeze` in `internal/registry/verdict`.

**Cost.** One more search for each page but the last; not measured. A token grows by 17 bytes, and does not last across the upgrade.

**Failed attempts.** None.

**Still open.** Late evidence between two pages does not withdraw a complete range of the earlier page, and its event is on neither
(`TestKnownIssueLateEvidenceLeavesEarlierHistoryPageComplete`). In that test, the last page does not call the whole history complete. It has no
reproduction script, and no fix was attempted.
