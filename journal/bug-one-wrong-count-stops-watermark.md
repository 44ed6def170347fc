# One wrong count stopped a watermark until a restart

Found by independent testers, which were models. Reproductions: `one-wrong-count-stops-watermark`, `index-timeout-ends-clean-for-30-seconds`.

**Symptom.** A second index counted one event too many for 3 s. That true claim, and every later one, stayed open.

**Cause.** A surplus turned the claim into a refutation task, which never counted again and ended only with a settlement. The task held the watermark that
the settlement needed. In the same way, one timeout paused a designated watcher's first index for 30 s, although no other index can replace it.

**Fix.** A refutation without a proof counts again. It ends if the claim passes, and each other surplus is gone or names an attested block without an omission.
A surplus in the first index, and one whose block no source supplies, still hold the watermark. A watcher with a key never skips its first index.

**Tests.** `TestWithdrawnSurplusDoesNotHoldTheWatermark`, `TestSurplusThatTheBlockDisprovesHoldsTheWatermarkOnlyInTheFirstIndex`,
`TestWatermarkResumesAsSoonAsTheFirstIndexAnswersAgain`.

**Cost.** One count, and at most one block for each further index, on each failed attempt to prove a surplus; not measured.

**Failed attempt.** The first fix took an index that did not answer the second count for one without a surplus, so a brief outage of the honest index ended
a true dispute. The retest found that (`recount-drops-dispute-while-honest-index-is-down`). Every index must answer; see `TestDisputeOutlastsAnOutageOfTheIndexThatRaisedIt`.

**A second index that stays down.** A later tester found that this rule let one wrong count, followed by an outage, hold the watermark for the claim's whole window
(`dead-second-index-holds-watermark`). After 3 s the watermark now passes a claim that the first index passes, if no other index names a block. The refutation still
runs until every index answers. The cost: with a first index that lacks an event, the watermark can pass a false claim while the second is down, as it already did if that
one was down from the start. `TestSecondIndexThatNamesNoBlockHoldsTheWatermarkOnlyBriefly` fails without the fix.
At first, released disputes filled the workers, oldest first, and kept later ones from their release (`released-disputes-starve-later-ones`). They now queue behind all others;
see `TestReleasedDisputesDoNotDelayTheReleaseOfLaterOnes`.
