# The TypeScript client resent a stored claim that a series had made needless

**Found by:** an independent tester, which was a model, from the code. A test on running processes confirmed it.

**Symptom:** A claim was signed and stored. A series with a longer window then covered its range, in time for the policy's `max_age`. The resend locked a bond all the same.

**Cause:** The store lacked the policy's `max_age`. The check assumed the lowest that the claim could meet, for which any longer window is too late.

**Fix:** The stored value has the `max_age`, in a field that is not sent.

**Tests:** test/web/package.test.js: "a stored claim is not resent once a series with a longer window covers its range".

**Cost:** A few bytes in the store. A claim that an earlier release stored is checked as before, until it expires after 10 minutes.
