# A source without attestors refused committed blocks

**Found by.** An independent tester, which was a model. Reproductions: `source-without-attestors-refuses-committed-blocks`.

**Symptom.** With two of three attestors down, a second source refused to prove an event of a committed block, and a false claim became final.

**Cause.** The fix that keeps unattested blocks out of a source's answers counted only signatures that the source had collected itself.

**Fix.** The relay hands the registry's checkpoint to the source, which indexes and serves through it if its header log reproduces it.

**Tests.** `TestSourceWithoutAttestorsServesOnlyCommittedBlocks`.

**Cost.** One checkpoint computation for each poll of the registry; not measured.

**Failed attempts.** None.
