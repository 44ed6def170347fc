# A conflict between two attestor epochs did not freeze the registry

Found by an independent tester, a model. Reproduction: `conflict-across-rotation-does-not-freeze`.

**Symptom.** After a rotation, the new attestors signed another block at a committed height. The checkpoint was refused, and the false chain stayed `CLEAN`.

**Cause.** A checkpoint was compared only with those of its own epoch.

**Fix.** From rules version 4, it is also compared with the checkpoint at its height in each earlier epoch, unless an unfreeze has revoked that one.

**Test.** `TestConflictWithAnEarlierAttestorEpochFreezesUnlessItIsRevoked`.

**Cost.** One lookup for each epoch, only for a checkpoint that is not above the latest.
