# A certificate chose the version of the policy that verified it

**Found by.** Independent testers, which were models. Reproduction: `k19-old-policy-certificate-verifies`.

**Symptom.** After a policy upgrade, a liquidated borrower requested a `CLEAN` certificate under the earlier version, and `bcr certificate verify`
exited 0.

**Cause.** For a bare name, `verify` accepted whichever version the certificate had, from that of the genesis file on.

**Fix.** Offline, a bare name accepts only the newest version, which has every term of the others. For an earlier one, `verify` requires the
registry's current version, and fails if no replica answers.

**Tests.** `TestBuiltinPolicyUpgradeDoesNotInterruptClean`, which had asserted that the earlier certificate verifies.

**Cost.** A certificate under an earlier version needs either the registry or `--policy NAME@DATE`. After an upgrade it needs the latter.

**Failed attempts.** None.
