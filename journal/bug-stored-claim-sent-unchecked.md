# The borrower's page sent stored claims unchecked, or not at all

Found by an independent tester, a model. In a browser, a claim that was signed offline locked a second bond after another device had claimed
the history. One was sent although it omitted a proven event. One for 1,000 units was sent when the borrower submitted 50. After a reload
during an outage, one was never sent.

**Cause.** `resendStoredClaim` did not check the range, and `submitPlan` called it whatever the terms. The page looked only for the wallet
in its form, and gave up if its first read failed.

**Fix.** Every resend checks the range and the proven events. `submitPlan` rejects with `StoredClaimError` if the stored claim is not part
of its plan, and the page shows that claim's terms. On load the page resends the claims about every wallet, reports each outcome, and
retries while one is stored.

**Test.** test/web/borrower-bonds.test.js, in Chromium: the tests about a "saved claim". test/web/borrower-faults.test.js: "after a reload
without a quorum".

**Cost.** Two more reads for each resend; not measured. Other terms for a wallet must wait until its stored claim is sent or has expired.

**Failed attempts.** None.
