# One attestor key made every replica answer SOURCE_UNCONFIRMED

An independent tester, a model, found it: `one-attestor-key-starves-head-confirmation`. A fallback source with 1 of 7 keys answered each
nonce with 64 false heads, and a wallet was `CLEAN` in only 30 of 100 samples.

**Cause.** All 64 heads were tracked, and every source then proved the header of each, lowest first. The honest head came last.

**Fix.** An answer adds one head for each attestor. The header proofs take turns by attestor, each with its newest head first.

**Tests.** `TestAnswerAddsOneHeadForEachAttestor`, `TestFalseHeadsOfOneAttestorDelayAnotherByOneProofAtMost`.

**Cost.** None expected; not measured.
