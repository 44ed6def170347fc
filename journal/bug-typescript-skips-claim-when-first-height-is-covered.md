# `submitPlan` skipped a claim whose first heights were covered

Found by an independent tester, a model. Reproduction: `typescript-skips-claim-when-first-height-is-covered`.

**Symptom.** It resolved without a seal, the page said that the history was claimed, and the verdict stayed UNKNOWN.

**Cause.** `isScopeUnclaimed` tested only the first height of the scope.

**Fix.** A claim is needed while any of its heights is in a gap, unless it overlaps an open claim of the account.

**Test.** typescript/test/proven-events.test.js: "a claim is sealed although another one covers its first heights".

**Cost.** The reviewed claim is sealed whole, with its bond, even if few of its heights are still unclaimed.

**Failed attempts.** None.
