# A lying fallback source stopped indexes and keepers

**Found by.** Independent testers, which were models. Reproductions: `lying-fallback-source-wins-every-hedged-call`,
`lying-fallback-source-stops-keeper-with-wrong-members`.

**Symptom.** If the honest, preferred source needed 300 ms, a fallback that answered at once with altered data kept every index and series from advancing.

**Cause.** The answer was verified only after it had won the hedged call and cancelled the honest one. A demotion changed only the order, so the fallback won again.

**Fix.** Blocks are verified within the call. Members can be verified only by the registry, so for 16 s after it refuses them their source is asked only when no other
call is running. Keepers and borrowers share that code.

**Tests.** `TestWrongBlockOfAFastSourceDoesNotCancelASlowSource` and `TestSourceWithARecentWrongAnswerDoesNotOvertakeASlowSource`.

**Cost.** Each block is decoded twice, which was not measured. A lying fallback can still cause a refused seal every 16 s. A silent source delays the use of such a
fallback by up to 16 s.

**Failed attempts.** None.
