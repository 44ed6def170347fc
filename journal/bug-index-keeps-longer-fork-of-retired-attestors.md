# An index stayed in service on another chain than the registry's

**Found by.** An independent tester, which was a model. Reproductions: `index-keeps-longer-fork-of-retired-attestors`, `unfreeze-after-restore-reuses-epoch-of-false-index`.

**Symptom.** Watchers passed a false claim with an index of a fork that retired attestors had signed. Either the fork was longer than the current chain,
or a restore and an unfreeze had given its epoch to other attestors.

**Cause.** An index was used until a source's checkpoint proved it wrong, and an epoch number stood for a set of attestors.

**Fix.** `checkpoint.json` records the attestors' keys. The writer compares its checkpoint with the registry's every 250 ms, and suspends the blocks that
lead neither to that one nor to one of the current attestors (`Writer.SuspendUnconfirmedBlocks`). Every reader of the directory obeys `suspension.json`.
That left a fork in service while its writer was stopped, could not reach the registry or had only `--descriptor`, and for a second after a suspension.
So each count now names the checkpoint that was stored while its segments were opened. A watcher passes a claim, and a keeper uses a count, only after
it has proven that checkpoint and the registry's to be of one chain (`AttestedBlocks.FindCommonHeight`). The watcher's cache of split blocks was also keyed by
an epoch number, and now by the checkpoint's root; that was found by reading, and has no test.

**Tests.** registry_test.go in internal/index/remote, comparison_test.go in internal/watcher, and `TestIndexOfAForkIsNotUsed` in internal/keeper.

**Cost.** Four registry reads a second for each index server, and at most as many header proofs; not measured. Suspended blocks refute no claim.
A watcher process makes one linearizable read and at most one header proof for each checkpoint under which it counts, and the first claims under that checkpoint
wait for them. While no source answers, it passes claims only if the index and the registry are at the same height, or were already compared.
A designated watcher passes nothing with an index server of v0.4.0, so index servers and sources are upgraded first.

**Failed attempts.** None.
