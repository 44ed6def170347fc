# After `set-limits`, clients bonded covered heights again

- **Found by:** independent testers, which were models.
- **Reproductions:** `bulk-resume-after-set-limits-locks-second-bond`, `page-ignores-displayed-window`, `typescript-refresh-requires-raised-limits`.
- **Symptom:** after a rise of the minimum bond or window, a resumed `bcr claim submit --wallets` locked a second bond on the heights of its open claims,
  and a `CLEAN` wallet got a new claim from its first height.
- **Cause:** both clients required the registry's current minimums of existing claims and series.
- **Fix:** existing coverage needs the policy's minimums, and the bond or window that the borrower chose. The registry's apply only to the new claim.
  `GetGaps` therefore takes the registry's minimum window into account itself, when it decides whether a new claim could replace a late one.
  A TypeScript plan and a stored claim carry those minimums, so each later check agrees with the plan. The borrower's page requires the window
  that it displays, and "Policy's minimum" is an option of its own.
- **Tests:** `TestRaisedLimitsApplyOnlyToNewClaimsOfSubmit`, `TestLateClaimIsNoGapIfTheMinimumWindowIsAsLong`, test/web/claim-ranges.test.js
  and test/web/borrower-limits.test.js.
- **Cost:** two more fields in a stored claim, which earlier releases ignore.
- **Failed attempts:** the first fix (5206a4e) had two faults. The page treated its preselected window as not chosen, so it displayed the lender's
  window and answered that no claim was needed, while the lender got `HISTORY_UNCLAIMED`. And only `planClaims` changed: `refreshPlan`, `submitPlan`
  and `resendStoredClaim` still required the registry's minimums, and bonded a range that a series had covered since.
