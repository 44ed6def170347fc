# A paused replica blamed its disk

Found by an independent tester, which was a model. It has no reproduction script.

**Symptom.** After a pause of 2 s, a replica answered `STORAGE_FAILURE` although its disk was healthy.

**Cause.** The duration of the log write that was in progress included the pause.

**Fix.** A gap of an election timeout between two timer events is a pause. For one election timeout afterwards, a long job is not reported
as a stalled disk. The replica refuses as before, with another retryable reason.

**Tests.** `TestPauseIsNotReportedAsAStorageFailure`.

**Cost.** A disk that stalls during a pause is named 400 ms later. Write errors are reported immediately.

**Limits and rejected attempts.** Subtracting the pause from the durations was rejected, because they also decide when a replica must catch
up again.
