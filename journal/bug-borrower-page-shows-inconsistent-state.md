# The borrower's page showed outdated or contradictory text

Found by an independent tester, a model. In a browser, a review said "Signing locks another bond" after another tab had claimed its history.
A review did not mention the open claim of another account. A pending claim appeared beside `UNKNOWN` and "0 units locked".

**Cause.** The plan was never compared with later state, only the account's own claims were listed, and the verdict, the claims and the
balance were three independent reads.

**Fix.** Each poll refreshes the plan and the other accounts' open claims, and closes a review that has nothing left to sign. The verdict
and the balance are read between two lists of claims, and read again if those differ.

**Test.** test/web/borrower-bonds.test.js, in Chromium: the tests about the review, and those in which a claim is sealed between two reads.

**Cost.** Four reads for each poll instead of three, and at least four more while a review is open; not measured.

**Failed attempts.** None.
