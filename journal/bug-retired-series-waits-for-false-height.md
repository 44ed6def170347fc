# After an unfreeze, a retired series waited for the false chain's height

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `retired-series-waits-for-false-height`.
- **Symptom:** a series was replaced while a false chain was attested. After the unfreeze, every default verdict was `UNKNOWN` until the true chain was as long, and the status said that `CLEAN` was available.
- **Cause:** the successor starts at a height of the false chain, and a claim on the retired series' gap had to reach that height. Health skipped retired series.
- **Fix:** a gap that ends above the checkpoint is claimed like a tail. Health reports an attested gap of a retired series. It also stops comparing heights with observations from
  before an unfreeze, which made sources look overdue for a few seconds.
- **Tests:** `TestRetiredSeriesFollowsATrueChainThatIsShorterThanTheRevokedOne`, `TestGapIsClaimedAsFarAsItIsAttested`,
  `TestKeepersLinkFailsWhileAnAttestedGapOfARetiredSeriesStaysUnclaimed` and `TestNothingIsOverdueBecauseOfARevokedCheckpoint`. Each fails without the fix.
- **Cost:** keepers bond the retired series until the chain reaches its end.
- **Rejected:** only lowering the successor's first height at the unfreeze. A revoked claim can begin below the last good height, and the history series has other terms.
- **Failed attempt:** that left a series without a predecessor waiting (`series-starts-at-false-height`, `series-waits-for-false-first-height`). An unfreeze now also lowers a first height on the revoked chain, and health does not count a series
  that starts above the next block (`TestUnfreezeLowersAFirstHeightOfTheRevokedChain`, `TestSeriesThatStartsAboveTheNextBlockCoversNoPolicy`).
