# Of two overlapping rotation steps, one was half lost

Found by an independent tester, which was a model. Reproduction: `concurrent-rotations-lose-one`.

**Symptom.** `bcr rotate token` and `bcr rotate signers` both succeeded, but the genesis files had the change of only one, beside the credentials of both.

**Cause.** Each command read, edited and replaced the genesis files without a lock. `bcr cluster unfreeze` even saved the content from before its call.

**Fix.** `bcr init` and its subcommands, `bcr rotate` and `bcr restore` run under a `flock` of the cluster directory.
`bcr cluster unfreeze` and `remove` load and save their genesis file under it. `bcr cluster add` needs none, because it only creates markers.

**Tests.** `TestCommandsWaitForTheLockOfTheClusterDirectory`, `TestGenesisEditKeepsAConcurrentRotation`.

**Cost.** A command waits for the other one, and says so. A network file system may apply the lock to one machine only.
