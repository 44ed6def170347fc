# A link or a second tab weakened the explorer's requirements

**Found by.** Independent testers, which were models, in Chromium. Their cases W1, W2 and W3 have no script. `explorer-keeps-weaker-value-after-reset` shows a gap of the first fix.

**Symptom.** A wallet became `CLEAN` without a notice: after a reload of a pasted replica link, after a click on a replica link, or after an edit in a
second tab.

**Cause.** A reload keeps the referrer, so a pasted link counted as a followed one. A followed link replaced every stored value, also with defaults.
An edit stored the whole form, which no other tab had updated.

**Fix.** Only the navigation that loads the page can store a link's values, and it replaces a stored value only with a stricter one, which for a policy means a superset of its terms. A link carries only the fields that the lender has set. An edit stores
one field, and each tab reloads the values when the storage changes or the tab becomes visible.

**Tests.** `test/web/explorer-requirements.test.js`.

**Cost.** A requirement must be relaxed on each replica where it was set.

**Failed attempts.** The first fix never stored a default, so a First block that was reset from 100 to 0 stayed 100 on the other replicas.
