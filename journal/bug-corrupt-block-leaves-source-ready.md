# A source with a corrupt block stayed ready

**Found by.** Independent testers, which were models. Reproductions: `corrupt-block-leaves-source-ready`.

**Symptom.** Proofs from a damaged old block failed while `/readyz` was 200.

**Cause.** Only index queries were monitored. Omission proofs also did not compare a block with its header, so a damaged one could give an empty answer.

**Fix.** A request that fails with STORAGE_FAILURE is repeated by each readiness check until it succeeds. A block is compared with its header before it is cached for
proofs.

**Tests.** `TestSourceIsUnreadyWhileARequestedBlockIsDamaged`.

**Cost.** One header read for each block that an omission proof loads. Not measured.

**Failed attempts.** None.
