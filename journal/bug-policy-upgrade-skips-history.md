# A policy upgrade advanced the date without history for the added terms

Found by independent testers, which were models. Reproductions: `policy-upgrade-skips-history`, `policy-upgrade-retires-unfinished-history`.

**Symptom.** After an operator had added the successor and retired the old series, the upgrade exited at once, and every borrower lost `CLEAN`.

**Cause.** The added terms were computed against the active series, and not against the policy version. The command also retired the history series of other
policies before they had reached their successors.

**Fix.** The plan takes the added terms from the two versions, and adds a history series unless one covers them from the first height. It refuses if no series
would have those terms. A history series is retired only once it is final through the first height of every active series.

**Test.** `TestPolicyUpgradeCoversTheHistoryOfASuccessorThatWasAddedEarlier`, `TestCoverageIsMissingUntilAnotherPolicysHistoryMeetsItsSuccessor`.

**Cost.** None.
