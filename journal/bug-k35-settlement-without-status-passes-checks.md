# A settlement without a status passes the checkers

A model found it in its review of the linearizability check: see [history-checker.md](history-checker.md). No run had such a settlement.

**Cause.** The harness checked the status only for the claims that it had planned. `test/blackbox` copied the status into the settlement that it expected.

**Fix.** Both require every settlement to be `FINAL` or `REFUTED`.

**Tests.** `TestSettlementWithUnspecifiedStatusIsRejected`, and the case "settlement without a status" of `TestCompoundRulesDetectEachDefect`. Both failed before the fix.
