# A policy upgrade ended CLEAN for a lender with higher requirements

Found by an independent tester, a model. Reproduction: `policy-upgrade-ends-clean-above-series-window`.

**Symptom.** A wallet that was `CLEAN` under `--min-window 2s` became `UNKNOWN`, because the added terms had history only with the series' window of 1 s.

**Cause.** The registry does not know its lenders' requirements, and the history series copied the old series' bond and window.

**Fix.** A lender's `CLEAN` rests on a borrower's claim that meets the requirement, so the borrowers' claims bound it. The command reads them, and adds a
history series with their longest window. A higher bond needs `--min-bond`, since one large claim could otherwise exhaust the keepers' funds; without it the
command refuses before any change.

**Test.** `TestPolicyUpgradeKeepsCleanAboveTheBondAndWindowOfTheSeries`.

**Cost.** The command lists every claim once, which is not measured at 20M claims, and waits for the longest window. The two flags avoid both.

**A regression of that fix.** Anyone's claim with a long window, by default up to 7 days, made the command add a series with that window and wait for it. The registry cannot tell
a borrower from a third party, so the command now refuses before any change if the window exceeds every series' by over an hour, and asks for `--min-window`
(`TestPolicyUpgradeDoesNotWaitForTheLongWindowOfAThirdParty`).
