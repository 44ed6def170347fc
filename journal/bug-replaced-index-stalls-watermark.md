# A repaired index passed no claim while the sources were behind

- **Found by:** a lead from a model, reproduced on real processes.
- **Symptom:** the watchers had one stuck source and one that was two blocks behind. A true claim stayed open after their forked index was rebuilt.
- **Cause:** a claim kept one pair of checkpoints while any source lacked it. The stuck source never reached the pair of the fork, and the lagging one never had the newest pair.
  The pair of a fork that was much longer than the chain had the same effect with one source.
- **Fix:** a claim keeps a pair for each source, until that source answers for it, or the index names a lower height or a later attestor epoch.
- **Tests:** `TestWatermarkAdvancesWithALaggingSourceOnceAForkedIndexIsReplaced`.
- **Cost:** one pointer for each source in a claim that awaits a comparison, and the retries of as many pairs; not measured.
- **Failed attempts:** none.
