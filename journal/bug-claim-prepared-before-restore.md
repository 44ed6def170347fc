# A claim that was prepared before a restore was signed after it

- **Found by:** a model, from the code. It has no reproduction script, and was shown only against fake registries.
- **Symptom:** both clients signed such a claim for the new registry epoch. If an unfreeze after the restore reused its attestor epoch, it could be false.
- **Cause:** a prepared claim recorded its attestor epoch, and not its registry epoch.
- **Fix:** both clients refuse it with `WRONG_EPOCH` before they sign.
- **Tests:** `TestClaimPreparedBeforeARestoreIsNotSigned`, and the test of a restore in typescript/test/proven-events.test.js. Both failed before the fix.
- **Cost:** a borrower reviews the plan again after a restore.
- **Failed attempts:** none.
