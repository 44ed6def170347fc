# An index stalled after a restore to an earlier attestor epoch

**Found by.** Independent testers, which were models. Reproductions: `restore-before-rotation-stalls-new-index`.

**Symptom.** An index that was built after a rotation took no blocks once a backup from before that rotation was restored, so CLEAN did not return.

**Cause.** The index assumed that attestor epochs only rise.

**Fix.** If the registry names an earlier set as the current one, the index compares the chains as for a later set, and lowers its own epoch. Without a registry, it still
refuses an earlier epoch.

**Tests.** `TestIndexFollowsARegistryThatIsRestoredToAnEarlierEpoch`.

**Cost.** An index of a later epoch that has no stored checkpoint is rebuilt.

**Failed attempts.** None.
