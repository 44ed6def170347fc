# A duplicate seal could delay the refutation of its claim

**Found by:** an independent tester, which was a model, from the code. It has no reproduction script.

**Symptom:** In a test, a refutation waited for as long as a seal of the same claim was in progress on that replica. That needs a claim
that another replica has sealed while this one still writes its body.

**Cause:** Seals and refutations were coalesced in one map, both by claim id.

**Fix:** Seals have their own map.

**Tests:** `TestRefutationDoesNotWaitForADuplicateSealOfItsClaim`.

**Cost:** None known.

**Failed attempts:** None.
