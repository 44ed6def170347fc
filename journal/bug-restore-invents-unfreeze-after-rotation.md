# A restore recorded an unfreeze that never happened

**Found by:** an independent tester, which was a model.

**Symptom:** v0.4.0 unfroze to attestor epoch 2, and a rotation followed. The restored genesis file had an unfreeze to epoch 3, so valid evidence of epoch 2 was "revoked".

**Cause:** The state lacks the attestors of an unfreeze before rules version 4, and the restore substituted the next known set.

**Fix:** The set comes from the state, the backup's genesis file or `bcr restore --genesis`. It must verify the stored rotation that ended its epoch, or
that epoch's last checkpoint if an unfreeze ended it. Otherwise the restore refuses, and names the signers, from which an operator who has lost the keys can write a record.
An epoch with neither has left no signature to check, and no evidence of the registry depends on its keys.

**Tests:** `TestRestoreTakesReplacedAttestorsOfAnEarlierUnfreezeOnlyFromAGenesisFile`, `TestRestoreVerifiesAttestorsWhoseEpochASecondUnfreezeEnded`.

**Reproductions:** `restore-invents-unfreeze-after-rotation`, `restore-accepts-wrong-unfreeze-attestors`.

**Cost:** Such a restore needs the published file, or the arguments of the unfreeze.

**Failed attempts:** The first fix accepted any keys, and the second still did if an unfreeze had ended the epoch. Both also kept wrong keys in the backup's own genesis file.
The set cannot be derived from the stored attestations, because a submitter can add those of any key.
