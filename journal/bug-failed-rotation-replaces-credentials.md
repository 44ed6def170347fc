# A rotation that failed on the hosts' files had already replaced the credentials

Found by an independent tester, which was a model. Reproduction: `failed-rotate-locks-out-operator`.

**Symptom.** After `bcr init replica` without `rpc-N.url`, `bcr rotate token` failed, but had overwritten the only copy of the running token.
`hosts/` kept the old genesis file and got the marker that retires its token, so a reinstalled replica refused both tokens.

**Cause.** Each step committed its own files, and only then checked and wrote the hosts' copies, one at a time.

**Fix.** The hosts' files are built from the step's unwritten files, and all are replaced together once each is durable. `bcr init hosts` does the same.
A directory at a file's path is detected before the first rename.

**Tests.** `TestRotationThatFailsOnAHostFileChangesNoFile`, `TestRotationGivesEveryHostTheNewFiles`.

**Cost.** None measured. A failed step may leave the generated keys of a new host and the revocations that it imported, which its repetition uses.
