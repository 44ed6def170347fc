# Recovery from old and empty disks, and its simulation

## Problem

The design's protocol had been prototyped without snapshots, membership changes or empty disks. Working those in
required the decisions below.

**Bootstrap by unanimity.** A marker file from `bcr init` fails, because a copy of the directory made before the first
start has the marker too. A majority of unused disks fails, because three wiped replicas of five are one. A cluster
therefore starts only when every replica of genesis reports term 0. That leaves one hole: a cluster of three that grew
to seven tolerates three empty disks, which could be exactly those of genesis. Hence the limit of `2n - 1` members.

**A durable "complete" flag.** A replica that is refilling an empty disk has a plausible log, which must not count as a
witness even after another crash. A damaged record in the middle of the log clears the flag too. Only a damaged last
record is indistinguishable from a torn write; see bug-k6-damaged-log-tails-lose-acknowledged-claim.md.

**The previous voters must be covered too.** A follower can apply a membership change before the leader does. Going from
five voters to six, the leader can still commit on `{leader, A, B}`, and three other voters of the six miss all of them.
Each tick names the membership that its leader had applied, and only such a tick retires the previous voters. Older
memberships are not covered, or a disk with a very old one could never recover.

**Bodies after the first read, not before Raft.** The design copies bodies before Raft starts. But the set of sealed
claims is only known after a commit in a term above the fence, and in a restart of the whole cluster nobody could
commit. Votes attest to no body, so the replica votes first and answers clients last. Rereading the code showed that a seal
must name the *applied* term: the current term can be a candidate's, which the fence equals but does not exceed.

**One snapshot path.** `MsgSnap` only tells a follower to stop Raft and pull a snapshot as recovery does. There is no
fence in that case, since the process has forgotten nothing. A directed test later elected such a replica, whose empty
log forced two nearly current followers to take snapshots as well; it now lets the others campaign first.

**Fences are deferred only while there is progress.** The first version always spaced a replica's fences by 3 s, which
also kept a cluster without a quorum waiting for the one replica that it needed.

On five processes at a load average above 200, killing and restarting a follower gave longest write gaps of 40, 53,
102, 155 and 177 ms.

## Planted bugs

Each bug was planted in a scratch copy, and the package was run with 300 seeds.

| Bug | Failing seeds | Directed test that fails |
|---|---|---|
| Skip the fsync of the log | 135 | `TestWriteNeedsFsyncOnMajority` |
| Acknowledge before the fsync | 1 | `TestWriteNeedsFsyncOnMajority` |
| Compact above the durable state | 88 | |
| A fence does not raise a running replica's term | 0 | `TestLeaderCannotCommitWithStaleAcknowledgement` |
| Do not copy up to the floor | 2 | `TestOldDiskRegainsCommittedEntryBeforeVoting` |
| A pre-vote does not raise the term | 0 | `TestForgottenVoteCannotElectSecondLeader` |
| Count stale pre-vote grants | 0 | `TestPreVoteGrantsOfEarlierTermAreIgnored` |
| Empty disks count as witnesses | 0 | `TestEmptyDisksDoNotWitnessForEachOther` |
| One witness fewer | 15 | `TestEmptyDisksDoNotWitnessForEachOther` |
| Bootstrap without every reply | 0 | `TestEmptyMajorityNeverStartsSecondCluster` |
| Cover only the disk's own membership | 0 | `TestDiskWithOldMembershipRecovers` |
| Read at the local commit index | 45 | |
| Join a read round that was already sent | 30 | |
| Credit time without a majority | 19 | `TestClockStopsWithoutAcceptingQuorum` |
| No start delay | 299 | `TestClockKeepsPaceWithHealthyQuorum` |
| Report an unknown outcome as a refusal | 173 | `TestReplicaWithoutQuorumAnswersWithinOneSecond` |
| Forward again within the same term | 246 | `TestWritesResumeAfterLeaderFailure` |
| Append a forward of an earlier term | 1 | `TestForwardOfEarlierTermIsNotAppended` |

Three survived the first round. The forgotten-vote test let the old leader's heartbeats spread the candidate's term, so
it passed without the rule that it was meant to test. Acknowledging before the fsync and appending an old forward had no
directed test. A compound fault (roll a disk back during a partition, then partition differently) was added in the same
round; "one witness fewer" went from 0 failing seeds to 15.

Random search still misses six of the eighteen in 300 seeds, all in the recovery protocol, so the directed tests carry
those. The rule on previous voters got its test later: without the rule,
`TestRecoveryCoversVotersThatLeaderHasNotReplacedYet` overwrites an acknowledged write.

## What the random search found

A first long run was stopped after about 50,000 seeds, with no safety violation and two liveness failures. In both, a
cluster of five waited indefinitely, and correctly, with three empty disks, although only two had been wiped.

| Seed | The third empty disk | Fix |
|---|---|---|
| 6222 | The first leader was elected while a voter of genesis had not yet finished its first start | Raft starts only once every initial log is complete |
| 46470 | A learner was promoted before it had recovered. The driver's wait for bodies can also end that early, after a snapshot | The leader promotes only a learner that acknowledges its current log |

After those fixes, seeds 1 to 100,000 passed at `9f49bff` and `783d77b`: 13.3M entries, 681,706 elections, 378,887 old or empty
disks, 150,286 snapshots and 120,861 membership changes.

## Cost

A seed takes about 140 ms of CPU with `GOGC=400`, against an aim of 50 ms. The profile is flat; opening Pebble and
applying to the real registry take about a quarter.

## Damaged logs and fence rate as built

A replica that found its disk empty or corrupt counts in no other's probe until it starts Raft. While the cluster makes progress, a
replica may fence once in 3 s, which limits the cost of a crash loop.

The retained log is in memory. Each write to disk is one record: a sequence number, the Raft state, the changed entries
and a CRC-32C. A segment file of 16 MiB starts with a format version. Up to four obsolete segments are kept and overwritten.

| Found on disk | Behavior |
|---|---|
| A torn last record, or a tail that was cut off or overwritten without a trace | Dropped. If it had been durable, this is an old disk |
| Any other missing or damaged record, or a state older than the compacted log | Treated as an empty disk |
| A state ahead of the log | The log restarts at the state's last entry, which is committed |
| An unknown format version | The replica does not start |

After a failed write or fsync, the replica refuses requests and retries in a new segment every 250 ms. It serves again
without a restart once the disk works.
