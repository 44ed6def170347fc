# `bcr cluster unfreeze` approved a genesis file with retired signers

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `unfreeze-publishes-retired-signers`.
- **Symptom:** with a second operator's copy of the file, the command exited 0 and said to publish it. Retired keys could then certify a liquidated wallet as `CLEAN`.
- **Cause:** it checked the file only for unfreezes.
- **Fix:** it also compares the file with the signers and successions of a new certificate, and exits 1 if they differ or if it gets none. The registry is unfrozen either way.
- **Test:** `TestUnfreezeApprovesNoGenesisFileWithRetiredSigners`, which fails without the fix.
- **Cost:** one certificate for each command.
- **Rejected:** adding the missing change to the file. It would carry the present time, so retired keys could forge certificates dated until then.
- **Failed attempts:** none.
