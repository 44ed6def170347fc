# A source did not report attestors that signed another chain

**Found by.** Independent testers, which were models. Reproductions: `source-does-not-report-conflict`.

**Symptom.** The documented procedure for attestors on a false chain did not freeze the registry, so `unfreeze` was refused.

**Cause.** The relay compared the registry only with the source's own checkpoint, and the collector drops signatures that differ from the source's header log.

**Fix.** Every 2 s the relay asks the attestors for their checkpoint at the committed height. If a threshold signs another one, it submits that, which freezes the
registry.

**Tests.** `TestSourceOfTheCommittedChainReportsAThresholdOfAttestorsOnAnotherChain`.

**Cost.** One registry read, and one request to each attestor, every 2 s for each source.

**Failed attempts.** None.
