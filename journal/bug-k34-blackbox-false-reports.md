# The black-box checker reports correct answers

An independent checker, which was a model, found both on separate machines: see [independent-check.md](independent-check.md). It has no reproduction script.

**Symptom.** `test/blackbox` reported a correct `TOO_MANY_MEMBERS`, and 228 to 252 answers of v0.3.0 in each upgrade.

**Reproduction.** The checker ran for 28 s while `bcr dev` of v0.3.0 was replaced by the new build. One wallet had 10,500 liquidations, and v0.3.0 skipped a block
with 2,500. It reported 55 violations. The new rules found none in that history but the two refusals, and a new run had none.

| Reports | Cause | Fix | Test |
|---|---|---|---|
| 2 refusals | The generator bounded a wallet's events of one term, and then claimed all terms of the built-in filter. | It picks a wallet whose events fit one claim. No rule changed. | `TestBuiltinScopeFitsOneClaim` |
| 1 history | The rule knew that v0.3.0 lists only final claims, but found the upgrade by a change of the version string. Both builds had `(devel)`. The strings of the first runs are not recorded. | A replica counts as v0.3.0 until it first reports a policy date. | `TestFormsOfV030AreValidOnlyBeforeAnUpgradeFromIt` |
| 52 series | The rule ignored `skipped_heights`. | Those heights count as uncovered, in answers of v0.3.0 only. The coverage must still equal the replay. | The same |

The old forms were accepted before any change of the version string, and are now accepted only before an upgrade from v0.3.0. The second test failed before the fix.
The first calls a new function, so the reproduction is its evidence. The checker still keeps every body in memory.
