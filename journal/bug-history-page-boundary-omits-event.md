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

## Late evidence between two pages

**Symptom.** An event was proven, as late evidence or as a member of another claim, after an earlier page had passed its position. It was on no page, and its
height stayed in `complete_ranges`. If a second false claim covered that height, the whole history was `complete`. There is no reproduction script.

**Cause.** No page checked the heights of the earlier ones.

**Fix.** The token counts the events of the earlier pages. The last page counts them again in its own view, and has no complete range if the numbers differ.
A comparison of commit indexes was rejected: a third party's true claim proves a listed event again, and would have made the history incomplete.

The token also begins with a version byte. Without it, each release read the other's tokens at wrong offsets. The byte makes an earlier release see an invalid height,
so both now answer `INVALID_ARGUMENT`.

**Tests.** `TestLastPageReportsAnEventThatWasProvenBehindAnEarlierPage`, `TestLongHistoryIsComplete` and `TestLastPageOfAHistoryHasTheTotals`.

**Cost.** The last of several pages reads the index keys and the bodies of the earlier ones again. A token grows by 9 bytes.
