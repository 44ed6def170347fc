# A running non-member kept a nearly full replica unready

**Found by:** an independent tester, which was a model. It was a regression of 1508784.

**Symptom:** A nearly full replica stayed unready after a restart while its replacement was running but not yet added.

**Cause:** `CopyMissing` computed the majority that must hold every body from all known peers, including non-members.

**Fix:** It uses the voters of the current membership.

**Tests:** `TestNonMemberWithoutBodiesDoesNotDelayReadiness`, `TestNonMemberDoesNotCountTowardACompleteMajority`.

**Reproductions:** `non-member-keeps-nearly-full-replica-unready`.

**Cost:** None known.
