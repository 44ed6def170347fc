# The explorer showed false or unusable text

**Found by.** Independent testers, which were models, in Chromium. Their cases W4 and W6 have no script.

**Symptom.** Final blocks after a gap were "Claimed, not final". A wallet with `0X` was refused. The page's own link caused the notice about another
person's requirements. "Use another replica" had no link.

**Cause.** A verdict's heights end at the first gap, and the chart used only those. Only the error message ignored the prefix's case. Pages other than
a wallet's kept outdated requirements in their URL.

**Fix.** The result takes later stages from the series and the claims. A route normalizes `0X`. Only a wallet's URL repeats the lender's own values.
An unconfirmed verdict lists the other replicas.

**Tests.** `test/web/explorer.test.js` and `test/web/explorer-requirements.test.js`.

**Cost.** None.

**Failed attempts.** None.
