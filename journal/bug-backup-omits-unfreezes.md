# A restored genesis file lacked the unfreezes

**Found by:** an independent tester, which was a model.

**Symptom:** With the restored file, revoked evidence verified and valid evidence did not.

**Cause:** The backup had the genesis file that the replica loaded at its start, and the restore ignored the revocations in the state.

**Fix:** The restore derives `unfreezes` from the state. Under rules version 4 a revocation stores its attestors. For an older one whose set is
unknown, the restore needs `--genesis` (bug-restore-invents-unfreeze-after-rotation.md). A restore also loses later gateway revocations, but its new authority refuses those gateways.
The replicas thus need no copy of the operator's genesis file, a step that could bring back a rotated token.

**Tests:** `TestRestoredGenesisHasEveryUnfreezeOfTheState`.

**Reproductions:** `backup-omits-unfreezes`, `unfreeze-reinstates-rotated-token`.

**Cost:** The state's settings grow by one attestor set for each unfreeze.

**Failed attempts:** None.
