# Replicas accepted a changed chain id

Found by an independent tester, a model. Reproduction: `changed-chain-id-is-not-refused`.

**Symptom.** After `source.chain_id` was edited in every genesis file, verdicts over the blocks of chain 1 named chain 8453.

**Cause.** The stored fingerprint left the chain id out, because an upgrade from v0.2.0 adds it. Only peers compared it.

**Fix.** The first start with a chain id adds it to the stored fingerprint. A file that changes or removes it is then refused.

**Test.** `TestChainIDCannotBeChangedOrRemoved`.

**Cost.** A wrongly added id can be corrected only by removing the marker file. An edit that was made before this release's first start leaves no trace.
