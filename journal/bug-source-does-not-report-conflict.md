# A source did not report attestors that signed another chain

**Found by.** Independent testers, which were models. Reproductions: `source-does-not-report-conflict`, `shorter-true-chain-does-not-freeze`, `unwiped-source-misses-lower-conflict`.

**Symptom.** The documented procedure for attestors on a false chain did not freeze the registry, so `unfreeze` was refused.

**Cause.** The relay compared the registry only with the source's own checkpoint, and the collector drops signatures that differ from the source's header log.

**Fix.** Every 2 s the relay asks the attestors for their checkpoint at the committed height. If a threshold signs another one, it submits that, which freezes the
registry. If their heads are lower, it tries each head that a threshold of them has reached. It asks for the latest committed height at or below that head, and then
for the head itself. A source that has the committed chain proves a conflict there with `committed_header_chunk`, which rules version 4 accepts.

**Tests.** `TestSourceOfTheCommittedChainReportsAThresholdOfAttestorsOnAnotherChain`, `TestSourceReportsAConflictBelowTheCommittedHeight`,
`TestSourceOfTheCommittedChainReportsAttestorsOnAShorterOne`, `TestSourceProvesAConflictAtAHeightWithoutACheckpoint`,
`TestLowerCheckpointFreezesOnlyIfAHeaderChunkProvesAConflict`.

**Cost.** One registry read, and one request to each attestor, every 2 s for each source, and up to twice that again for each distinct head while a threshold of them is behind. `GetCheckpoint` has `allows_earlier`.

**Failed attempts.** The first fix asked only for the latest committed height, which the attestors lack while the true chain is shorter than the false one.
The second took the lower height from the source's own checkpoint, which may be of the false chain.
The third tried one lower height. On real processes it missed a fork with no committed height below the attestors' heads, and one where an uncorrected
attestor made that height too high for a corrected one.

**Still open.** If every source has lost the false headers too, a conflict is reported only once the true chain reaches a height with a false checkpoint. No proof exists before that:
the registry's state has only the roots of its checkpoints, and a replica's header table has no block hashes. See `TestKnownIssueConflictAtUncommittedHeightNeedsTheFalseHeaders`.
