# `bcr cluster add` hung on a replica that lost its peers

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `cluster-add-hangs-on-partitioned-replica`.
- **Symptom:** the command was silent for over 60 s, although four of five voters and the new replica were healthy.
- **Cause:** the waits of a membership change ignored the state of their own replica, which still answered the client's probes.
- **Fix:** `add` and `remove` end with `OUTCOME_UNKNOWN` once their replica has refused requests for 5 s. A repetition finishes the change.
- **Test:** `TestWaitingMembershipChangeEndsOnAReplicaWithoutAQuorum`, which fails without the fix.
- **Cost:** a change no longer waits through a longer outage of the quorum.
- **Failed attempts:** none.

## The same in a partial partition

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `membership-change-hangs-in-partial-partition`.
- **Symptom:** `add` and `remove` were silent while their replica reached the leader, but not the new member or the other followers. So was `remove` of a dead replica
  with the last intact copy of a body.
- **Cause:** the waits for bodies, and for the leader's confirmation, repeated their calls without a limit, and reported no error.
- **Fix:** they end with `OUTCOME_UNKNOWN` once too many replicas have been unresponsive, or have answered that they cannot get or store a body, for 45 s. The error
  names each, with its cause. A call to a responsive replica has no limit.
- **Tests:** `TestWaitCompleteNamesWhatItCannotReach`, `TestStallDetectorEndsOnlyAWaitThatCannotSucceed`, `TestWaitForTransitionNamesTheUnreachableVoters`.
- **Cost:** `add` must be repeated if the new replica starts more than 45 s after it.
- **Failed attempts:** the first fix, which watched only the replica's own readiness.

## A new member without a leader or a writable disk

- **Found by:** an independent tester, which was a model.
- **Reproductions:** `add-hangs-if-leader-cannot-reach-member`, `add-hangs-on-failing-disk-of-member`.
- **Symptom:** `add` was silent after 100 s if only the leader could not reach the new member, or if that member's writes failed.
- **Cause:** neither a failed write of a body nor an applied index that stayed too low counted as a stall.
- **Fix:** a failed write counts. So does an unchanged applied index, but only while the replica reports a storage failure, has no space for a snapshot, or runs Raft without a leader.
  Heartbeats have their own connection, and Raft does not run during recovery or a snapshot, so a slow copy does not count.
- **Tests:** `TestFailedBodyWriteCountsAsBlocked`, `TestLaggingReplicaCountsAsBlockedOnlyIfItsLogIsBlocked` and
  `TestCheckLogFailsWithoutSpaceForASnapshotButNotDuringItsCopy` fail without the fix.
  `TestCheckLogFailsOnlyWithoutALeaderOrAWritableDisk` covers the condition.
- **Cost:** `add` must be repeated after such a fault lasts 45 s.
- **Failed attempts:** the second fix, which counted only unresponsive replicas, missing disk space and unreachable bodies.
