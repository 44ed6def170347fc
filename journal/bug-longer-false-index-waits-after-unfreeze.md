# An index of a longer false chain was not rebuilt after an unfreeze

- **Found by:** a lead from a model, reproduced on real processes.
- **Symptom:** the indexes had 100 false blocks and the true chain 71. After the unfreeze they stayed suspended, and verdicts `PENDING`.
- **Cause:** the writer discarded an index only after a proof of the conflict, which needs a source that has the height of the index.
- **Fix:** `GetRegistry` names the epoch of the latest unfreeze. The writer also discards an index from before it that is longer than the new chain and that no source links to it.
- **Tests:** `TestLongerForkIsRebuiltAtOnceOnlyAfterAnUnfreeze`.
- **Cost:** such an index may have been true. It was suspended, and would have passed no claim without a rebuild. After a mere rotation the writer still waits, because its sources may only be behind.
- **Failed attempts:** none.
