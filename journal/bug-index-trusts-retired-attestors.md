# An index accepted a fork that retired attestors signed

**Found by.** Independent testers, which were models. Reproductions: `index-trusts-retired-attestors`.

**Symptom.** After a rotation and a restart, index servers took a block that the retired keys had signed, and appended the true chain to it. Their watchers passed a false
claim.

**Cause.** Each start trusted the attestors of genesis until it saw a higher epoch. Nothing linked a new checkpoint to the indexed blocks.

**Fix.** The attestor set comes from a linearizable read of the registry that is at most a second old. The index stores its checkpoint before it adds that checkpoint's
blocks, and compares each new one with it by a header proof (`ledger.Source.IsPrefix`). It refuses an earlier epoch, and a conflict within one epoch. A conflict with a
later epoch discards the index. A source also waits for the registry's set before it extends an existing index.

**Tests.** `TestIndexTrustsTheDescriptorsAttestorsOnlyUntilTheRegistryRetiresThem`, and checkpoint_test.go and attestors_test.go in internal/index/remote.

**Cost.** An index that names a registry does not advance while that registry is unavailable. Each checkpoint takes one more request and one synced file write; the
latency was not measured. An index of an earlier release has no stored checkpoint, so only `bcr index verify` shows that it is of the right chain.

**Failed attempts.** None.
