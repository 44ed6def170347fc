# A rotation dropped the unfreezes from the genesis files

**Found by:** an independent tester, which was a model.

**Symptom:** After `bcr rotate signers`, revoked evidence verified again.

**Cause:** The unfreeze was recorded in a copy of the genesis file, and the rotation overwrote the replicas' files from the cluster directory's.

**Fix:** `bcr rotate` and `bcr init hosts` merge the revocations of every genesis file in the directory and of `--genesis`. They refuse if the
registry has an unfreeze that none of them records. If no file has it and the registry does not answer, they cannot know of it.

**Tests:** `TestRotationKeepsTheUnfreezesOfEveryGenesisFile`, `TestRotationNeedsTheGenesisFileOfAnUnfreeze`.

**Reproductions:** `rotate-drops-unfreezes-from-genesis`.

**Cost:** Both commands wait up to 5 s for a registry that is down.

**Failed attempts:** None.

[The later fix](bug-rotate-drops-signer-changes.md) covers a revocation that no file has while the registry does not answer.
