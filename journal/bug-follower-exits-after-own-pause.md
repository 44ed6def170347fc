# A follower's retry timeout measured the wrong time

**Found by.** Independent testers, which were models. Reproduction: `follower-exits-after-own-pause`. They found the second case by reading the code.

**Symptom.** A follower that was paused for 17 s exited without trying a replica. One whose streams always failed after a first, incomplete response
never exited.

**Cause.** The timeout ran from the last response of any kind, and included the time in which the process did not run.

**Fix.** In Go and TypeScript, a wait counts for at most its own timeout. A response resets the count only if it changes or confirms the verdicts, or
if its stream has lasted for the retry timeout, by when the replica has withdrawn each outdated `CLEAN`.

**Tests.** `TestFollowerReconnectsAfterItsOwnPause` and `TestFollowerFailsIfNoStreamBecomesCurrent` in `client`, and `typescript/test/follow.test.js`.

**Cost.** None known.

**Failed attempts.** None.
