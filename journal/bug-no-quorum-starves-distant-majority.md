# A client near a replica without a quorum never reached a distant majority

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `no-quorum-starves-distant-majority`.
- **Symptom:** with the other replicas 400 ms away, `bcr refute` failed in every attempt, and at sweep threshold 0 a false claim became final.
- **Cause:** the near replica answered each probe first, so every distant one counted as silent after 350 ms, and that time never grew. The
  [fix of K12](bug-k12-two-leaders-in-turn-delay-clean.md) probes at once after `NO_QUORUM`, which shortened that time from 500 ms.
- **Fix:** after a call's first failure, a replica that missed a round of probes in the last 10 s but has answered since gets the whole attempt timeout.
- **Tests:** `TestCallReachesADistantMajorityPastANearReplicaWithoutQuorum` and its twin in `typescript/test/failover.test.js`. Both fail without the fix.
- **Cost:** a replica that pauses twice within 10 s can delay a retry by the attempt timeout instead of 0.5 s.
- **Failed attempts:** sparing it only after a whole round of failures, or after a recent `NO_QUORUM`. A watcher's call ends after 2 s, and it still failed in some runs.
  Deciding it once for each attempt left a stream unmonitored for good (`reopened-stream-never-probes-replica`, `TestAttemptOnAReplicaThatAnsweredLateIsMonitoredAgain`).
