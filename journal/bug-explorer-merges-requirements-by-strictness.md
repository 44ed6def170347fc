# The explorer used requirements that the lender had replaced

**Found by.** Testers, which were models, in Chromium.

**Symptom.** After `spark` had reached a second replica, a later choice of `aave-v2` did not. On a replica that the lender had never visited, a colleague's link showed
`CLEAN` without the lender's minimum bond, and without a notice.

**Cause.** A browser stores values for each replica separately. The previous fix kept the stricter of two values, which is a guess, and two policies need not be comparable.
An empty store looked the same as a choice of the defaults.

**Options.**

| Option | Result |
|---|---|
| The link replaces every value | The bug before this one: a visit to a fresh replica erases the minimum bond elsewhere |
| The later of two whole records wins | The same, once the lender changes one field on the fresh replica |
| A cookie, or a hidden frame of each replica | Shares nothing between replicas of different sites |
| The later edit of each field wins (chosen) | All times come from one browser's clock, so they are comparable |

**Fix.** Each value has the time of its edit, and the comparison of strictness is deleted. The page says when the requirements were last edited, or that none are set.

**Tests.** `test/web/explorer-requirements.test.js`. Its test that a link never weakens a value is replaced by one that an older value never replaces a newer one.

**Cost.** A replica that is opened by its URL or with Back has the requirements of the last link to it. It shows their time.

**Failed attempts.** None.
