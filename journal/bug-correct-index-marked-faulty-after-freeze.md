# A correct index was marked as faulty during a freeze

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `correct-index-marked-faulty-after-freeze`.
- **Symptom:** a designated watcher's index held only the true chain. After the documented unfreeze it passed no claim until a restart, so nothing became final.
- **Cause:** it had counted fewer events than an open claim on the false chain had members. Only an exact count was followed by a comparison of the chains.
- **Fix:** a low count marks the index only once its checkpoint is proven to be of the claim's chain. Until then the claim does not pass.
- **Test:** `TestIndexOfAnotherChainIsNotFaultyForLackingAMember`.
- **Failed attempt:** an unmarked second index of another chain then held the watermark (`undercounting-second-index-stops-watermark`). A claim that the first index has passed now stays passed,
  and the watcher reads only a few such claims a second (`undercounting-second-index-slows-sweep`, `undercounted-single-claims-cost-a-round-trip`, and `undercounted-claims-are-read-during-comparison`, which has no test)
  (`TestSecondIndexOfAnotherChainDoesNotHoldTheWatermark`).
- **Cost:** one request to a source for a low count.
