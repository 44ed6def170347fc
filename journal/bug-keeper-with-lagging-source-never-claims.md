# A keeper whose sources stayed behind claimed nothing

- **Found by:** a model that tested a keeper with a lagging and a current source, which kept up, and then without the current one.
- **Symptom:** with its only source two blocks behind, the keeper sealed no claim, and `CLEAN` became `UNKNOWN` for as long as the lag lasted.
- **Cause:** each attempt asked for headers under the newest checkpoint, which that source never had.
- **Fix:** after a source has answered `RANGE_NOT_COVERED`, the next attempt keeps the checkpoint, unless an epoch has changed. The keeper stays ready for 10 s of such attempts.
- **Tests:** `TestKeeperAdvancesWhileItsOnlySourceStaysBehind`.
- **Cost:** a stuck source is reported 10 s later. The registry refuses a claim that covers less than a quarter of the backlog, which costs one more attempt.
- **Failed attempts:** none.
