# A restored genesis file gained an unfreeze that the restore had undone

**Found by:** an independent tester, which was a model.

**Symptom:** With `BCR_GENESIS` still naming the old cluster's file, `bcr init hosts` copied its later unfreeze. No certificate of the restored registry verified.

**Cause:** `MergeRevocations` compared only the registry id, which a restore keeps.

**Fix:** The files must also share their first signers or an authority. A restore replaces both, and a rotation only one. The command names each unfreeze that it leaves out.

**Tests:** `TestUnfreezeIsMergedAcrossRotationsButNotAcrossARestore`.

**Reproductions:** `restore-imports-later-unfreeze`.

**Cost:** A copy from before a rotation of both the signers and the authority is not merged either. The check against the registry still refuses a file that lacks an unfreeze.

**Failed attempts:** None.
