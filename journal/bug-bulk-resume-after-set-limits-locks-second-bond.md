# After `set-limits`, clients bonded covered heights again

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `bulk-resume-after-set-limits-locks-second-bond`.
- **Symptom:** after a rise of the minimum bond or window, a resumed `bcr claim submit --wallets` locked a second bond on the heights of its open claims,
  and a `CLEAN` wallet got a new claim from its first height.
- **Cause:** both clients required the registry's current minimums of existing claims and series.
- **Fix:** existing coverage needs the policy's minimums, and the bond or window that the borrower chose. The registry's apply only to the new claim.
  `GetGaps` therefore takes the registry's minimum window into account itself, when it decides whether a new claim could replace a late one.
- **Tests:** `TestRaisedLimitsApplyOnlyToNewClaimsOfSubmit`, `TestLateClaimIsNoGapIfTheMinimumWindowIsAsLong` and test/web/claim-ranges.test.js.
- **Cost:** none.
- **Failed attempts:** none.
