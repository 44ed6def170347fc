# An unfreeze could not be repeated after a rotation

**Found by:** an independent tester, which was a model.

**Symptom:** The command was refused, and so could not update another copy of the genesis file. After an unfreeze by an earlier release, `bcr rotate` then refused for good.

**Cause:** The retry was compared with the current attestors.

**Fix:** It is compared with those that the unfreeze installed. Only an unfreeze under rules version 4 has stored them. For an earlier one, the given
set must verify the stored rotation that ended its epoch.

**Tests:** `TestUnfreezeCanBeRepeatedAfterItsAttestorsAreReplaced`, `TestUnfreezeOfEarlierRulesCanBeRepeatedAfterARotation`.

**Reproductions:** `repeated-unfreeze-refused-after-rotation`, `old-unfreeze-blocks-rotate`.

**Cost:** None.

**Failed attempts:** The first fix covered only an unfreeze under rules version 4.
