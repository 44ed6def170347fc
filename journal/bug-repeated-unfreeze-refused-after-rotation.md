# An unfreeze could not be repeated after a rotation

**Found by:** an independent tester, which was a model.

**Symptom:** The command was refused, and so could not update another copy of the genesis file.

**Cause:** The retry was compared with the current attestors.

**Fix:** It is compared with those that the unfreeze installed. Only an unfreeze under rules version 4 has stored them.

**Tests:** `TestUnfreezeCanBeRepeatedAfterItsAttestorsAreReplaced`.

**Reproductions:** `repeated-unfreeze-refused-after-rotation`.

**Cost:** None.

**Failed attempts:** None.
