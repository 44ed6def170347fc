# An interrupted `bcr rotate token` never retired the old token

**Found by:** a model, by reading the code.

**Symptom:** The command was killed after it had replaced the genesis files, and was repeated. No marker named the original token.
Two of three hosts were then reinstalled in turn, the third came back from an old disk image, and it committed a command with that token.

**Cause:** The markers were replaced last. The repetition retires the hash in the genesis file, which was already that of the interrupted run.

**Fix:** The markers are replaced first.

**Test:** `TestRepeatedTokenRotationRetiresTheOriginalTokenAfterAnyInterruption`.

**Cost:** A replica that starts with the files of an interrupted rotation can refuse every token until the rotation is repeated, which needs no token.

**Failed attempts:** None.
