# An attestor that refused every signature was ready

**Found by.** Independent testers, which were models. Reproductions: `attestor-ready-but-signs-nothing`.

**Symptom.** An attestor whose `signed.json` conflicted with its rebuilt headers answered `/readyz` with 200 and logged nothing.

**Cause.** The conflict was reported only to callers of `SignCheckpoint`.

**Fix.** Readiness, and each poll that reaches the head, check that the header log reproduces the signed checkpoint. A failure is a stall.

**Tests.** `TestAttestorThatSignedAnotherChainIsStalledAndNotReady`.

**Cost.** An attestor that rebuilds its headers is not ready until it reaches the height that it had signed.

**Failed attempts.** None.
