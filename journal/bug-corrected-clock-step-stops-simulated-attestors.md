# A corrected clock step stopped a simulated chain's attestor

**Found by:** an independent tester, which was a model.

**Symptom:** After its clock had been 10 minutes ahead for 4 s, an attestor confirmed no head, but was ready. Three such hosts made every verdict `SOURCE_UNCONFIRMED`.

**Cause:** The simulated head follows the clock, and the future headers stay in the log. Attestors and sources took the last header for the head.

**Fix:** For a simulated chain the head is the one of the current clock. A signature above it blocks no confirmation. On any chain, an attestor whose head is dated in the future is not ready.

**Tests:** `TestSimulatedAttestorConfirmsTheCurrentHeadAfterItsClockIsSetBack`, `TestAttestorIsNotReadyWhileItsHeadIsDatedInTheFuture`.

**Reproductions:** `corrected-clock-step-stops-simulated-attestors`.

**Cost:** A simulated attestor whose clock is set back confirms an old head, as one that starts with that clock does. It counts as one faulty attestor.

**Failed attempts:** None.
