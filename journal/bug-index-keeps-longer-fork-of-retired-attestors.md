# An index stayed in service on another chain than the registry's

**Found by.** An independent tester, which was a model. Reproductions: `index-keeps-longer-fork-of-retired-attestors`, `unfreeze-after-restore-reuses-epoch-of-false-index`.

**Symptom.** Watchers passed a false claim with an index of a fork that retired attestors had signed. Either the fork was longer than the current chain,
or a restore and an unfreeze had given its epoch to other attestors.

**Cause.** An index was used until a source's checkpoint proved it wrong, and an epoch number stood for a set of attestors.

**Fix.** `checkpoint.json` records the attestors' keys. The writer compares its checkpoint with the registry's every 250 ms, and suspends the blocks that
lead neither to that one nor to one of the current attestors (`Writer.SuspendUnconfirmedBlocks`). Every reader of the directory obeys `suspension.json`.
Only a running writer compares, and a reader in another process can take a second to notice.

**Tests.** registry_test.go in internal/index/remote.

**Cost.** Four registry reads a second for each index server, and at most as many header proofs; not measured. Suspended blocks refute no claim.

**Failed attempts.** None.

**Still open.** Watchers make no comparison of their own. So a forked directory stays in service, and can pass a false claim, while its writer is stopped,
cannot reach the registry, or has only `--descriptor`. `TestKnownIssueForkedIndexStaysInServiceUntilItsWriterCompares` shows a reader's wrong count in the
first two cases. They have no reproduction script, and a comparison in the watcher was not attempted.
