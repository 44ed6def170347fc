# Two devices locked two bonds for one history

Found by an independent tester, a model. In a browser, a borrower approved on two devices while a quorum was paused, and got two identical
claims.

**Cause.** Both devices checked the gaps before either claim was sealed, and each request had a random salt.

**Fix.** `SubmitClaimRequest.first_unseen_sequence` makes a seal a compare-and-set. The state keeps the sequence of the last conditional
seal of each account, filter and subject, and Apply refuses a request that has not seen it. The TypeScript client always sets the field. A
request without it, such as the Go client's, is neither refused nor recorded.

**Test.** `TestConcurrentConditionalSealsLockOneBond`. test/web/borrower-bonds.test.js, in Chromium: "two devices whose claims are in flight
together lock one bond".

**Cost.** A new table under rules 4, with one read and one write for each conditional seal; not measured.

**Failed attempts.** None was tried. A derived salt cannot work, because the id also covers the range and the expiry. A scan of the
account's claims in Apply would have a length that third parties control.

**Claims that v0.4.0 stored.** They lack the field, so two devices that resent theirs together after an upgrade of the page locked two bonds. A later tester, also a model,
suspected it, and the two releases' pages reproduced it in Chromium. A resend now adds the condition (test/web/package.test.js: "two claims that an earlier release stored").
