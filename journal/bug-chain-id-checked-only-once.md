# A source without blocks followed another chain

**Found by.** Independent testers, which were models. Reproductions: `chain-id-checked-only-once`.

**Symptom.** A new source of chain 1 waited for its endpoint. The URL was then routed to a node of chain 8453, whose blocks it attested as chain 1.

**Cause.** `CheckChainID` did no I/O after one success, and the first block has no stored parent to contradict it.

**Fix.** The id is read again after each new finalized header, before any block that is linked to that header.

**Tests.** `TestEndpointThatChangesItsChainSuppliesNoBlocks`.

**Cost.** One more round trip for each new finalized head.

**Failed attempts.** None.
