# Index commands stayed with a lagging or slow source

**Found by.** Independent testers, which were models. Reproductions: `index-commands-use-lagging-source`, `slow-first-source-is-never-demoted`.

**Symptom.** `bcr index build` ended at the height of a stuck first source, and `verify` refused a correct index. A tester also noted from the code that a source which
returns one block just inside the hedge delay is never demoted.

**Cause.** `FetchCheckpoint` took the first valid checkpoint. Each short response counted as a successful call.

**Fix.** After the first checkpoint, the other sources get a second to answer, and the highest checkpoint is used. One hedged call covers the whole range or 1 MiB of
blocks, however many responses that takes.

**Tests.** internal/index/remote/failover_test.go.

**Cost.** A silent source delays `build` and `verify` by a second.

**Failed attempts.** Joining the responses did not suffice: the free disk estimate still asked the slow source for up to 256 single blocks in turn. A build of
fewer than 4,096 blocks makes no estimate.
