# Only a `CLEAN` certificate had a date

**Found by.** Independent testers, which were models.

**Symptom.** An `EVENTS_FOUND` certificate verified with `--at` before the liquidation, beside the `CLEAN` one of that time. An `UNKNOWN` one without coverage had no date either.

**Cause.** The only signed time was that of the swept block, which those verdicts lack.

| Option | Result |
|---|---|
| A new EIP-712 type with more fields | Deployed contracts would reject every new certificate. Rejected. |
| A second set of signatures over a date | Twice the signing, and the holder can strip it. Rejected. |
| The time of the event's block, or of the checkpoint, in the existing field | It needs the header table, so a replica without a source could certify nothing. A stalled chain would backdate `UNKNOWN`. Rejected. |
| The time of the read in the existing field, and the event's height in `finalHeight` | Chosen. Types, leaves and `CLEAN` certificates are unchanged. |

**Fix.** The proposer dates each verdict that is not `CLEAN`, and a signer refuses a date over 60 s from its clock, or another event height. All three verifiers check the
date before the kind. `verify --at` allows `EVENTS_FOUND` no skew, because the event may lie within it. The report names the date, chain and policy.

**Compatibility.** A program computes a book's leaves from the returned verdicts, so dating them unasked would break its root. `CertifyBook` therefore takes `dated`.
During an upgrade an old signer refuses a dated proposal and a new one accepts an undated one, so the client finds a proposer that has a majority.

**Cost.** A verdict that is not `CLEAN` now needs a majority of clocks within 60 s of the proposer's.

**Tests.** `certificate.txtar`, `TestSignerChecksTheDateAndTheEventHeight`, and three vectors for all three verifiers. The earlier vectors are unchanged.
