# `bcr claim submit --wallets` ignored `--gateway`

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `bulk-claims-bypass-gateways`.
- **Symptom:** the gateway took none of 20 claims.
- **Cause:** `ClaimBook` gave each worker a first replica, and a claim with one bypasses the gateways.
- **Fix:** `ClaimBook` assigns first replicas only without gateways.
- **Test:** `TestClaimBook`.
- **Cost:** not measured.
- **Failed attempts:** none.
