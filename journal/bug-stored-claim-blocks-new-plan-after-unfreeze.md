# A stored claim blocked every new plan after an unfreeze

Found by an independent tester, a model. Reproduction: `stored-claim-blocks-new-plan-after-unfreeze`.

**Symptom.** `resendStoredClaim` and `submitPlan` rejected for as long as the stored claim had not expired.

**Cause.** The refusal for `attestor_epoch` is not conclusive, so the claim stayed in the store.

**Fix.** Both compare its epoch with `unfreeze_epoch`. An unsealed claim that precedes the unfreeze is deleted.

**Test.** typescript/test/proven-events.test.js: "a claim stored before an unfreeze does not block a new plan".

**Cost.** Up to two calls of `ListSeries` while a claim is stored; not measured.

**Failed attempts.** None.
