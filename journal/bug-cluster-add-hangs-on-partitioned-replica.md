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

## A slow copy that counted as a stall

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `add-ends-during-slow-copy`.
- **Symptom:** over 400 kbit/s with a queue of 2 s, `add` failed in 3 of 9 runs while bodies arrived.
- **Cause:** the copy delays the heartbeats and makes the connections time out. The stall detector took that for an unreachable replica or majority.
- **Fix:** a replica counts as reachable while any lane is connected. A missing majority counts only if no body was stored since the previous response.
- **Test:** `TestDisconnectedReplicaCountsAsBlockedOnlyIfItStoresNoBody` fails without the second rule. Only the reproduction covers the first. It passed 8 of 8 runs.
- **Cost:** a silent partition is noticed up to 2 s later.
- **Failed attempts:** the second fix, which required timely heartbeats on the body lane.

## A replica that has removed itself

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `self-removal-hangs-without-leader`.
- **Symptom:** `remove` was silent after 100 s if the other voters then lost their quorum, but stayed reachable from the removed replica.
- **Cause:** the wait for the leader's confirmation timed out only if a voter was unreachable.
- **Fix:** it also ends once every voter has answered for 45 s that it has no leader.
- **Test:** `TestWaitForTransitionEndsIfTheReachableVotersHaveNoLeader`, which fails without the fix.
- **Cost:** the command must be repeated after such an outage.
- **Failed attempts:** the second fix, which covered only unreachable voters.

## A new member with few peers or a faulty disk

- **Found by:** an independent tester, which was a model.
- **Reproductions:** `add-hangs-if-member-reaches-one-voter` and `add-ends-on-intermittent-write-errors`.
- **Symptom:** `add` was silent if a firewall let the member reach only the leader. It failed on a disk with occasional errors, although most bodies were stored.
- **Cause:** no recovering replica counted as stalled, and every failed write did.
- **Fix:** a recovery that waits for replies counts, and no error does while bodies are being stored.
- **Tests:** `TestCheckLogFailsWhileRecoveryWaitsForVoters` and `TestFailedBodyWriteCountsAsBlockedOnlyIfNoOtherSucceeded`. Both fail without the fix.
- **Cost:** none known.

## Snapshots that keep failing, and a copy of bodies that waits for the log

- **Found by:** a reading of the code, and then reproduced on real processes.
- **Reproductions:** `add-hangs-on-failing-snapshots` and `add-hangs-in-wait-for-log`.
- **Symptom:** `add` was silent after 120 s and 239 snapshots that a proxy had cut short. It was also silent after 150 s if the member restarted during its copy of
  the bodies, and then reached one voter of three.
- **Cause:** only a lack of space counted as a failure of snapshots. The copy of bodies waited for the log without a limit, and the call that waited for it never returned.
- **Fix:** three consecutive failed snapshots count as a blocked log, until one succeeds or lasts over twice as long as each of them. `WaitForLog` fails while the log
  is blocked, and that counts as a blocked copy. The two reproductions now end 47 and 49 s after the fault, and name it.
- **Tests:** `TestCheckLogFailsWhileSnapshotsKeepFailing`, `TestWaitForLogFailsWhileRecoveryLacksReplies` and `TestCopyThatWaitsForABlockedLogCountsAsBlocked`. Each fails without the fix.
- **Cost:** after three long snapshots have failed, `add` can end during a fourth that would succeed. The copy continues, and a later `add` finishes the change.
- **Failed attempts:** none.

## A log whose fetches all time out

- **Found by:** a run of `add-ends-during-slow-copy` at 200 kbit/s.
- **Symptom:** `add` was silent after 700 s, while the member kept asking for the first entries of the log.
- **Cause:** a recovery that copies the log never counted as stalled.
- **Fix:** it counts once a fetch has expired after the longest timeout, 64 s, and until one is answered. `add` then ended after 177 s, and named the slow link.
  The member still [cannot join](bug-replica-cannot-join-on-very-slow-link.md).
- **Test:** `TestCheckLogFailsOnceTheLongestFetchHasTimedOut`, which fails without the fix.
- **Cost:** if a later fetch succeeds, `add` must be repeated.
- **Failed attempts:** none.

## An unreachable body under load

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `add-hangs-under-load-on-unreachable-body`.
- **Symptom:** `add` was silent after 130 s if the last copy of a body was on a stopped replica, while new claims were sealed.
- **Cause:** the fix for a faulty disk let each stored body restart the 45 s, and the member stored the new ones.
- **Fix:** a body that a majority lacks counts as a stall, whatever else is stored. The reproduction ends after 45 s, and `add-ends-on-intermittent-write-errors` still succeeds.
- **Test:** `TestUnreachableBodyCountsAsBlockedWhileNewBodiesAreStored`, which fails without the fix.
- **Cost:** a member without a majority also ends `add` if its oldest missing body fails for 45 s while others arrive.
- **Failed attempt:** new bodies still restarted the 45 s of a member that reached only a minority (`add-hangs-under-load-on-minority`). Only its oldest missing body now counts
  (`TestBodyOutsideAReachableMinorityCountsAsBlockedWhileNewBodiesAreStored`).

## A disk that fails or hangs during the copy

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `add-hangs-on-disk-that-fails-during-copy`.
- **Symptom:** `add` was silent after 130 s if the member's disk began to fail during the copy of bodies, or hung.
- **Cause:** the error of a closed body index did not count as a stall, a hung write never returned, and a starting replica did not report a hung log.
- **Fix:** the copy counts as blocked, and ends, once the log on the same disk fails or has hung for 3 s.
- **Tests:** `TestCopyOnAFailedDiskCountsAsBlocked` and `TestCheckLogFailsOnAStartingReplicaWhoseLogHangs`.
- **Cost:** a failed log write can restart a pass of the copy, which keeps its stored bodies.

That fix missed the verification of `remove` (`remove-hangs-on-disk-that-fails-during-verification`, `TestVerificationOnAFailedDiskCountsAsBlocked`), and a fault of `bodies/` alone
(`add-hangs-on-failed-body-store`, `TestFailedBodyStoreCountsAsBlocked`). A closed body index now counts as a stall too.
It also took two short faults, with progress in between, for one long one (`add-ends-after-two-short-disk-stalls`, `TestDiskFaultAfterProgressStartsANewStall`).
Counting verified claims as progress then kept `remove` waiting under load for a nearly full disk (`remove-hangs-under-load-on-full-disk`, `TestVerificationOfNewClaimsIsNoProgressOfABlockedCopy`).

**Open:** if only `bodies/` hangs while the log works, `add` and `remove` never end (`remove-hangs-on-hung-body-store`, `add-hangs-on-hung-body-store-with-large-bodies`).
A timeout of 45 s for each write was tried and undone: `add` still took 363 s or more, and on a slow disk it queued the same bodies again and again. The test is `TestKnownIssueHungBodyStoreBesideAWorkingLogEndsNoVerification`.
