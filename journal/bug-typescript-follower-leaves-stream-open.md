# An aborted TypeScript follower left its stream open

**Found by.** Independent testers, which were models. Reproduction: `typescript-follower-leaves-stream-open`.

**Symptom.** After an abort at 25 s, `followVerdicts` resolved, but a socket kept Node.js 20 alive.

**Cause.** Connect calls `fetch` with `redirect: "error"`. In that mode, Node.js ignores an abort after a garbage collection.

**Fix.** The client passes `redirect: "manual"`, which follows no redirect either.

**Tests.** `typescript/test/follow.test.js`, with a real socket and forced collections.

**Cost.** None known.

**Failed attempts.** None.
