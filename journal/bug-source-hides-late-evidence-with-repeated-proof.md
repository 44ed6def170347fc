# A source could hide an omitted event from late evidence

Found by independent testers, which were models. Reproductions: `source-hides-late-evidence-with-repeated-proof`, `late-evidence-times-out-with-remote-index`.

**Symptom.** The first source answered every request with one valid proof of a harmless event. The claim was refuted, but the liquidation was never stored,
although the second source was honest.

**Cause.** An answer was verified against the claim, and not against the request. Two related gaps came from reading the code: an answer could leave out one
term of a block, and a second index that lacked the event could end the search while the first did not answer.

**Fix.** A proof must be at the requested height, and neither excluded nor repeated. If an index still has a surplus in the block, the watcher downloads the block,
verifies it under the claim's checkpoint, and asks for exactly the missing events. Evidence is finished only once an index that can pass claims has counted the claim.
Each index call has its own timeout, where up to 1,025 calls shared 5 s.

**Tests.** `TestSourceThatRepeatsOneProofHidesNoEvidence`, `TestSourceThatProvesOnlyOneTermOfABlockHidesNoEvidence`, `TestEvidenceDoesNotRestOnTheSecondIndex`.

**Cost.** One more index query for each block of evidence, and a download if that block has two omitted events of one term; not measured.

**Rejected.** Asking every source: either a dead source holds the task for ever, or a brief failure of the honest one lets the other hide the event.
