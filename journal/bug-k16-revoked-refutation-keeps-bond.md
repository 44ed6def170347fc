# A claim that a false chain refuted loses its bond (open)

docs/evm.md described it, and independent testers, which were models, saw it on running processes. It has no reproduction script.

**Symptom.** A threshold of attestors signs a false chain, and one of its events refutes a true claim. After the unfreeze the event affects no
verdict, but the claim stays `REFUTED`, and its bond is not returned.

**Cause.** A settlement is permanent. Half of the bond is burned, and the payee may have spent the rest.

**Fix.** Not attempted. A refund would settle a bond twice, and would have to create funds or take them from another account.

**Test.** `TestKnownIssueRevokedRefutationKeepsBond`, which is expected to fail.
