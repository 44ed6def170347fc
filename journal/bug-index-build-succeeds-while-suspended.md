# `bcr index build` succeeded although the index was suspended

- **Found by:** a model that read the code.
- **Reproduction:** none besides the test.
- **Symptom:** the command exited with code 0 and listed segments in which no reader would count. With only `--descriptor`, every later build did the same.
- **Cause:** it compared the index with the registry, but did not read the result.
- **Fix:** it fails if its last block is suspended. Without a registry the error says to name one. Such a writer must not end the suspension, since it trusts the
  very attestors that may be retired. It ends its own suspension for a verification before it stores the checkpoint, so a crash in between only repeats the verification.
- **Test:** `TestIndexBuildFailsWhileTheIndexIsSuspended`. The crash has none.
- **Cost:** none.
- **Failed attempts:** none.
