# An honest rotation suspended a source that was behind the registry

- **Found by:** a model that read the code.
- **Reproduction:** three sources on real processes, whose endpoints answered 503 during a rotation while the registry advanced by 10 blocks.
- **Symptom:** they served no block, although the registry had committed their checkpoint. That lasted 4 and 9 s for those that could reach the new attestors, and
  until its endpoint returned for the one that could not. All resumed by themselves.
- **Cause:** a source compared its checkpoint of retired attestors only with the registry's latest one, for which it had no headers.
- **Fix:** it then asks the registry whether its own checkpoint is committed and not revoked. In the same run, no source was suspended.
- **Test:** `TestLaggingSourceServesItsCommittedBlocksAfterARotation`.
- **Cost:** four more registry reads a second while such a source is behind. A rotation still suspends blocks above the registry's checkpoint, and a lagging source
  whose checkpoint was never committed, until the new attestors sign them or the source catches up. Only retired keys vouch for those checkpoints, as they would for a fork.
- **Failed attempts:** none.
