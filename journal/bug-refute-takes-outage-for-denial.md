# `bcr refute` reported no omission although a source had failed

- **Found by:** a lead from a model, reproduced on real processes.
- **Symptom:** it exited with 2 for a false claim if a source on a fork denied the event and the other source was unreachable.
- **Cause:** one denial decided the result, unless another source timed out.
- **Fix:** exit code 2 needs a denial from every source, except those that refuse the scope as one of another shard.
- **Tests:** `TestDenialOfOneSourceDoesNotEndTheSearchOfAnother`, whose case `unreachable` had expected the wrong result, and `TestSourcesOfOtherShardsDenyNoOmission`.
- **Cost:** for a complete claim, the command exits with 1 while any listed source is down or behind.
- **Failed attempts:** none.
