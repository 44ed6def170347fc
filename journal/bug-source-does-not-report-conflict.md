# A source did not report attestors that signed another chain

**Found by.** Independent testers, which were models. Reproductions: `source-does-not-report-conflict`, `shorter-true-chain-does-not-freeze`, `unwiped-source-misses-lower-conflict`.

**Symptom.** The documented procedure for attestors on a false chain did not freeze the registry, so `unfreeze` was refused.

**Cause.** The relay compared the registry only with the source's own checkpoint, and the collector drops signatures that differ from the source's header log.

**Fix.** Every 2 s the relay asks the attestors for their checkpoint at the committed height. If a threshold signs another one, it submits that, which freezes the
registry. If their heads are lower, it also asks for the latest committed height that a threshold of them has reached.

**Tests.** `TestSourceOfTheCommittedChainReportsAThresholdOfAttestorsOnAnotherChain`, `TestSourceReportsAConflictBelowTheCommittedHeight`,
`TestSourceOfTheCommittedChainReportsAttestorsOnAShorterOne`.

**Cost.** One registry read, and one request to each attestor, every 2 s for each source, and twice that while the attestors are behind. `GetCheckpoint` has `allows_earlier`.

**Failed attempts.** The first fix asked only for the latest committed height, which the attestors lack while the true chain is shorter than the false one.
The second took the lower height from the source's own checkpoint, which may be of the false chain.
