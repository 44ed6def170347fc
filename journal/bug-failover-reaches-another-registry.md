# A client could get a verdict from another registry

**Found by.** Independent testers, which were models, by reading the code. There is no script.

**Symptom.** If one of several `--registry` URLs served another registry, a failover or a stream of a book could use its verdicts.

**Cause.** The CLI compared the genesis file's registry id with that of one replica, once, at its start.

**Fix.** A Go or TypeScript client that knows the id sends it with each request, and a replica of another registry answers `WRONG_REGISTRY`. A check of all URLs at
the start would miss one that is down then.

**Tests.** `TestClientOfAnotherRegistryGetsNoVerdict` in `internal/node`, and the test of another registry's genesis file in `test/web/package.test.js`. Both fail without the fix.

**Cost.** One optional header; not measured.

**Failed attempts.** None.
