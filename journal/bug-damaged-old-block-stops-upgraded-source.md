# One damaged old block kept an upgraded source down

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `damaged-old-block-stops-upgraded-source`.
- **Symptom:** a working v0.4.0 source with one flipped bit in an old block never published a checkpoint after the upgrade, and `/readyz` named no cause.
- **Cause:** the fix of `upgraded-source-adopts-index-of-fork` rebuilds the index, which reads every stored block and stopped at the corrupt one.
- **Fix:** the rebuild fetches an unreadable block from the endpoint, and uses it if it matches the header log. Otherwise `/readyz` names the block and the remedies.
- **Test:** `TestIndexRebuildFetchesACorruptBlockAgain`.
- **Cost:** the stored block stays corrupt, so a request that needs it fails as before the upgrade. A source whose endpoint lacks the block, or that has none, is unready
  until it gets such an endpoint or its blocks are imported again.
- **Failed attempts:** none. Keeping the old index was rejected, because without the block nothing shows that the index is of the attested chain.
