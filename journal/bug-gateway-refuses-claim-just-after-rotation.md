# A lagging gateway refused a claim for good after a rotation

Found by an independent tester, a model. Reproduction: `gateway-refuses-claim-just-after-rotation`.

**Symptom.** `submitPlan` failed with `FAILED_PRECONDITION`, whose message named an outdated epoch as the latest.

**Cause.** The replica compared `attestor_epoch` only with the checkpoint of the verifier's headers, which lag on a gateway or a replica.

**Fix.** The refusal is the retryable `HEADERS_MISSING` while the registry's latest checkpoint has the required epoch.

**Test.** `TestEpochRefusalIsRetryableOnlyIfTheVerifierIsBehind`.

**Cost.** None.

**Failed attempts.** None.
