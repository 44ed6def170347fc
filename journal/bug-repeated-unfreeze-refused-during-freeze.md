# An unfreeze could not be repeated during a later freeze

**Found by:** an independent tester, which was a model.

**Symptom:** `bcr rotate` refused a genesis file without an unfreeze, and asked for its repetition, which the frozen registry refused.
On real processes this was not permanent: the next unfreeze needs neither `bcr rotate` nor `bcr init hosts`, and the repetition succeeded after it.

**Cause:** A frozen registry takes every unfreeze for an attempt to end the present freeze, and the command recorded nothing after a refusal.

**Fix:** After a refused repetition, the command records the unfreezes that the registry lists with their attestors. It still exits with 1, because the registry stays frozen.

**Test:** `TestUnfreezeRepeatedDuringALaterFreezeRecordsTheRegistrysValues`.

**Cost:** A command that exits with 1 may have changed the genesis file, and says so.

**Still open:** The registry lacks the attestors of an earlier release's unfreeze once they were replaced. That repetition must wait for the end of the freeze, and the error says so
(`TestKnownIssueRepeatedUnfreezeOfEarlierRulesIsNotFullyVerified`).

**Rejected:** Accepting the repetition in the state machine. `Unfreeze` would then succeed while the registry stays frozen, and clients take success for the end of the freeze.
