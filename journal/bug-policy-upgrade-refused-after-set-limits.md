# A policy upgrade failed once the minimum window was raised

Found by an independent tester, a model. Reproduction: `policy-upgrade-refused-after-set-limits`.

**Symptom.** `bcr policy upgrade` always exited 1, and had no flag that helped.

**Cause.** A successor copied its predecessor's bond and window, which the registry checks against the current limits.

**Fix.** New series get at least the registry's minimums. The whole plan is checked against the limits, the names and the series count before the first change.

**Test.** `TestPolicyUpgradeMeetsRaisedLimits`.

**Cost.** None.
