# One clock that was 50 s ahead got a false UNKNOWN certified

Found by an independent tester, a model. Reproduction: `l12-wrong-clock-certifies-false-unknown`.

**Symptom.** Under `--max-head-age 30s`, up to 10 of 20 certificates said `UNKNOWN` for a clean wallet.

**Cause.** A signer took a proposed `UNKNOWN` for an earlier state whenever the two clocks were within 60 s.

**Fix.** A signer whose verdict has another kind reads those wallets again on the proposer's clock, and refuses if that changes a kind.

**Test.** `TestSignerRefusesTheFalseUnknownOfAProposerWithAWrongClock`, with an offset of 50 s.

**Cost.** A second read of the wallets whose kind changed between the two replicas.
