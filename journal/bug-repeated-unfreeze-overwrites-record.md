# A repeated unfreeze overwrote its record with a wrong threshold or extra keys

**Found by:** an independent tester, which was a model.

**Symptom:** v0.3.0 unfroze a registry, and the attestors were rotated. After the upgrade, repeating that unfreeze with threshold 1, or with a fourth key,
exited with 0 and replaced the correct record in the genesis file. Offline verifiers trust that record.

**Cause:** Before rules version 4, an unfreeze did not store its set. The registry can only check that the given set verifies the last signed message of that epoch,
as a lower threshold or a superset does.

**Fix:** If the registry does not list the set, the command refuses values that differ from the file's record of that epoch and height.

**Test:** `TestUnverifiableUnfreezeDoesNotOverwriteItsRecord`.

**Cost:** To correct a wrong record, the operator first deletes it from the file.

**Still open:** A file without the record takes the wrong values (`TestKnownIssueRepeatedUnfreezeOfEarlierRulesIsNotFullyVerified`). No fix is possible: the state has neither the set nor its hash.
A message may have more signatures than the threshold, and lack those of some members, so its signatures determine neither.

**Failed attempts:** None.
