# `bcr dev` was ready before its sources had an index

- **Found by:** a model that read the code.
- **Reproduction:** `bcr dev --keepers 0 --source-arg=--blocks=100000` on a saturated machine.
- **Symptom:** when it printed that the cluster was ready, the source of `BCR_SOURCE` had no segment, so it could prepare no claim.
- **Cause:** it waited only for a checkpoint in the registry, which another source or an earlier run can have committed.
- **Fix:** it waits until each source has published a checkpoint. After a minute it warns and continues, since a source without attestors never does.
- **Test:** `TestDevIsReadyOnlyOnceItsSourceHasAnIndex`.
- **Cost:** the start takes as long as the slowest source's index build.
- **Failed attempts:** none.

**A later find.** After Ctrl-C during that wait, `bcr dev` still printed that the cluster was ready, as an independent tester, a model, saw in the code. It now exits without that message.
The test is `TestDevThatIsInterruptedDuringTheIndexWaitDoesNotReportReadiness`.
