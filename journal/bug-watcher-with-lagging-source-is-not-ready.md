# A watcher with a lagging source worked but was not ready

- **Found by:** a lead from a model, reproduced on real processes.
- **Symptom:** with a source two blocks behind, 39 of 47 probes of `/readyz` got 503 while every verdict was `CLEAN`.
- **Cause:** readiness reported the comparison of the newest checkpoints, which such a source always fails. The claims passed with earlier ones.
- **Fix:** a comparison that awaits a source counts only once none has succeeded for 10 s. The probe repeats it, in case no claim does.
- **Tests:** `TestWatcherIsReadyWithALaggingSourceButNotWithAStuckOne`, `TestReadinessRepeatsAComparisonThatNoClaimNeedsAnyMore`.
- **Cost:** a stuck source, or an index of a fork that is longer than every source, is reported 10 s later.
- **Failed attempts:** none.
