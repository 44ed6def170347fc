# A watcher with one shard as its whole index reported that it was ready

Found by an independent tester, a model. Reproduction: `watcher-of-sharded-source-is-ready-but-skips-claims`.

**Symptom.** With the default index of a source with `--shard 1/2`, six of eight false claims became final under sweep threshold 0, and `/readyz` succeeded.

**Cause.** Readiness counted one subject for each listed shard, and that subject was in shard 1.

**Fix.** It also counts 16 fixed subjects, which no single shard has.

**Test.** `TestReadinessFailsForOneShardThatIsGivenAsAWholeIndex`.

**Cost.** One more index call for each readiness check.
