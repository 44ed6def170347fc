# Two overlapping claims of the Go client locked two bonds

Found by a developer, a model, beside the same bug of the borrower's page.
An independent tester, a model, found it too. Reproduction: `cli-resume-with-request-in-flight-locks-second-bond`.

**Symptom.** Two calls of `ClaimHistory`, or of `bcr claim submit`, that read the same gap each sealed a claim.

**Cause.** Only the TypeScript client made its seals conditional.

**Fix.** `ClaimHistory` sets `first_unseen_sequence`. After `SUPERSEDED` it reads the gaps up to the same height again.

**Test.** `TestOverlappingCallsOfClaimHistoryLockOneBond`.

**Cost.** One lookup and one key in the state for each such seal; not measured.
