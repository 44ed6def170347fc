# A lost marker file was reported as an edit of genesis

Found by an independent tester, a model. Reproduction: `missing-genesis-marker-blames-genesis-file`.

**Symptom.** Without `state/marker.genesis.*`, a replica refused to start, and told the operator to restore an unchanged genesis file.

**Cause.** A state without the marker was assumed to be of v0.2.0, which has no series and no designated accounts.

**Fix.** The replica reads both from the state, as it does for the balances and the source, and writes the marker again.

**Test.** `TestStateWithSeriesOpensWithoutItsFingerprint`.

**Cost.** None.
