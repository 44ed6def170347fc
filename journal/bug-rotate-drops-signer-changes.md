# A rotation wrote genesis files without the removal of a signer

Found by an independent tester, a model. Reproduction: `rotate-drops-signer-changes`.

**Symptom.** After `bcr cluster remove` had updated another copy of the genesis file, `bcr rotate` exited 0 with files that lacked `signer_changes`. The same
retest found that the documented removal did not say to delete `cluster/replica-N` as a whole (`removal-keeps-keys-in-host-files`).

**Cause.** Only unfreezes were compared with the registry.

**Fix.** The command also reads the successions from a certificate, and refuses if they remove a signer of the files' newest set. The docs name the directory.

**Test.** `TestRotationNeedsTheGenesisFileOfARemoval`.

**Cost.** After a removal under an earlier release, `bcr cluster remove` must be repeated once before a rotation.

## Two cases that the check missed

| Case | Cause | Fix | Test |
|---|---|---|---|
| The registry does not answer | The command printed a note and continued. | A step that changes the genesis file refuses, unless `--genesis` on the command line names the published file. | `TestRotationWithoutRegistryNeedsThePublishedGenesisFile` |
| A signer was added and then removed | Only the signers of the files' newest set were compared. | Those of every later set are compared too. | `TestRotationNeedsTheGenesisFileOfTheRemovalOfAnAddedSigner` |

**Cost.** A rotation of a stopped cluster needs that flag. `bcr rotate certificates` and `bcr init hosts` do not, because a registry may need their files to start.
