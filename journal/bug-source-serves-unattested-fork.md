# A source answered from blocks that its attestors rejected

**Found by.** Independent testers, which were models. Reproductions: `source-serves-unattested-fork`, `rolled-back-source-keeps-index-of-fork`.

**Symptom.** A source whose endpoint was on a fork prepared a claim without a liquidation, which cost the borrower the bond, and a watcher of its index passed that claim.
After a rollback of `headers/`, the index kept the fork and counted as attested.

**Cause.** Blocks were indexed and served before they were attested, and nothing tied the index to the header log.

**Fix.** A block is attested first and indexed second. The index's stored checkpoint bounds every answer about events. At start, an index that is ahead of the header log,
or whose checkpoint the log does not reproduce, is discarded. So is one that the current attestors have not attested, once their threshold signs another chain.

**Tests.** attested_test.go in internal/source and in internal/source/server. The rollback reproduction waits for an unattested block to be indexed, so it was rerun with
an index that bd576dd wrote.

**Cost.** `bcr source build` builds no index if the attestors are separate processes. A source that reaches too few attestors serves no new blocks. Each checkpoint takes
one more synced file write, which was not measured.

**Failed attempts.** None.
