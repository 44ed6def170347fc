# A claim that a false chain refuted loses its bond (open)

docs/evm.md described it, and independent testers, which were models, saw it on running processes. It has no reproduction script.

**Symptom.** A threshold of attestors signs a false chain, and one of its events refutes a true claim. After the unfreeze the event affects no
verdict, but the claim stays `REFUTED`, and its bond is not returned.

**Cause.** A settlement is permanent. Half of the bond is burned, and the payee may have spent the rest.

**Why it stays.** Each way to repair it breaks a promise that holds without faulty attestors. They were rejected by analysis, and none was built.

| Repair | Breaks |
|---|---|
| Take the reward back | The payee may have transferred it, so a balance would be negative, or a third party would pay. |
| Pay the bond from new funds | The sum of all balances stays constant. |
| Return only the burned half | Each bond settles exactly once, either returned or split. Readers of the decision feed have booked that settlement. |
| Hold each reward in escrow | An unfreeze can come at any later time, so no reward could ever be paid. |

The trust model excludes a threshold of attestors that signs a false checkpoint. The operator can compensate the account with a transfer.

**Test.** `TestKnownIssueRevokedRefutationKeepsBond`, which is expected to fail.
