# An upgraded source counted in an unattested fork

**Found by.** An independent tester, which was a model. Reproductions: `upgraded-source-counts-from-longer-fork`.

**Symptom.** A source of v0.4.0 had indexed a fork that was longer than the attested chain. After the upgrade, watchers passed a false claim with its index.

**Cause.** The index stayed in service until the attestors contradicted it at its last height, which they had not reached.

**Fix.** A source suspends an index without a checkpoint when it opens it, and resumes only the blocks through an attested or committed checkpoint
of its header log. It suspends all blocks if its checkpoint conflicts with the registry's.

**Tests.** `TestSourceIndexWithoutACheckpointCountsOnlyInCommittedBlocks` and `TestSourceOfAnAttestedForkServesNoBlock`.

**Cost.** An upgraded source that names a registry counts nothing until that registry has answered once and is not frozen. Nothing is rebuilt.

**Failed attempts.** None.
