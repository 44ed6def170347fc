# Claims of a revoked chain stopped a watcher's late evidence

Found by an independent tester, a model. Reproduction: `revoked-claims-stop-late-evidence`.

**Symptom.** After a restore and an unfreeze, a watcher retried 500 final claims of the false chain for ever. It submitted no other late evidence, so with
sweep threshold 0 a liquidated wallet stayed `CLEAN`.

**Cause.** The true chain's index had a surplus for each, which no source can prove under the claim's revoked checkpoint. Those tasks filled the backlog of settled claims.

**Fix.** After a failed attempt, the watcher drops the task if a replica confirms that the checkpoint is revoked. Such a claim is no coverage.

**Test.** `TestEvidenceThatNoSourceProvesIsGivenUpOnlyUnderARevokedCheckpoint` fails without the fix.

**Cost.** One read for each failed attempt. Evidence under a revoked checkpoint gets one attempt, even if a source could prove it later.

**Claims above the true head.** The first fix missed revoked claims whose heights no index has yet. Over 8,192 of them filled the same backlog with counts
(`revoked-claims-above-head-stop-late-evidence`). After an unfreeze, a settled claim that ends above the registry's latest checkpoint is now dropped, at the cost of one read
for each repeated count. `TestRevokedClaimsAboveTheCheckpointDoNotStopLateEvidence` fails without that.
