# A restart while only a bare majority runs

## Problem

With two of five replicas down, a third that restarted waited for the operator. Recovery needs witnesses that intersect every majority, which is three of the other four.
[No rule at the time of the restart can do with two](bug-k21-restart-with-two-replicas-down.md): the absent two may have committed with the restarted one. So that quorum must be ruled out beforehand.

## Options

| Option | Quorums left, of ten | Result |
|---|---|---|
| Any two witnesses, or a marker of a clean stop | 10 | Loses writes. The model below finds the first in 0.05 s. |
| Remove both absent voters | | An entry then commits on two disks. |
| A joint configuration: three of five, and two of the live three | 7 | Not built. Raft leaves a joint configuration only toward the three, and commits on the way. Recovery would need a new rule with named witnesses. |
| Make one absent voter a learner (chosen) | 4 | A majority of four is still three, and two witnesses intersect it. |

The last is an ordinary change of one voter. Raft and the package `recovery` have no new rule, and it also covers one of three and three of seven. The hint was that six voters never had the problem.

A suspension is a field of the membership beside its members, and has its own index. So packs, certificates and the challenge clock still count all five, no seal becomes stale, and an operator's
change stays valid. The leader ends a suspension before such a change: the removal of the other absent voter would otherwise leave three voters of Raft, and entries on two disks.

## Why it is safe

1. Every quorum of Raft, with or without a suspension, is a majority of all voters. So any two intersect, whichever configuration each replica has applied.
2. A recovering replica uses two witnesses only if the newest log among them and its own has committed a suspension and a later tick that names it, and has no end of it, even an uncommitted one.
3. Whoever holds that tick knows that the suspension has committed, and Raft does not campaign with an unapplied change. A majority holds the tick, so no later leader starts with five voters.
4. A leader returns to five only after the end has committed on three of the four. One of those is among any two witnesses, and then 2 does not hold. After a fence or an exclusion, the usual argument for four voters applies.

## What it costs

A majority that needs the suspended voter is no quorum until the other three have heard a fourth voter, which takes one commit. That matters only if three replicas were out at once, or if a partition moves at once to another minority.
The same holds for two of three. Two things limit it:

- The voter that has been silent longest is suspended, as the least likely to return first.
- A suspended voter that has *restarted* needed three witnesses before, so four running replicas, which include three of the four. Only one that was partitioned or paused could have done better.

No restore is ever needed for it. Two intact disks among the four are enough to rebuild the others.

The first version asked only whom the *leader* heard. It passed the simulation, but one run of `bare-majority-stalled-disk` had a write gap of 16 s instead of 0.7 s. The leader had suspended a voter that reached every follower.
After the stall, the healthy follower needed the deposed leader's vote. We infer that the leader's log was one append longer, so that neither could win. Followers now report the voters whose pre-votes they hear, and those count as responsive.

The delay of three election timeouts is a judgment. A longer one leaves restarts unprotected for longer, and a shorter one suspends during brief partitions.

## The model

`internal/testkit/quorummodel` searches every history within these bounds, up to a permutation of the replicas. None violates election safety or loses a committed entry. A suspended start adds two entries.

| Replicas | Start | Entries | Campaigns | Restarts | States |
|---|---|---|---|---|---|
| 5 | Normal | 3 | 1 | 1 | 50,673,429 |
| 5 | Suspended | 2 | 1 | 1 | 16,372,180 |
| 5 | Suspended | 1 | 2 | 1 | 91,773,173 |
| 5 | Suspended | 3 | 1 | 1 | 186,935,687 |
| 3 | Normal | 5 | 1 | 1 | 21,738,449 |
| 3 | Normal | 3 | 2 | 1 | 7,464,696 |
| 3 | Normal | 3 | 1 | 2 | 15,390,603 |

Five replicas with two restarts did not finish in the six minutes that they got, so only the simulation covers that.

The search finds each of five planted bugs within a second: two witnesses without a suspension, the configuration of the own disk, no previous voters, no uncommitted voters, and no vote exclusion.
The last is harmless during a suspension, because two majorities of four share two voters.

The first version had a step for each append and each probe, and finished no case of five replicas in 100 s. For three replicas and three entries:

| Change | States |
|---|---|
| First version | 13,878,394 |
| Appends are delivered just before the receiver's next step; the commit index is chosen when it is read; the first probe is one step | 1,607,945 |
| A history ends once no election or stale leader is left; a single restart needs only the old disks | 409,367 |

## The simulation

`TestRandomFaultsAroundSuspensions` moves a partition just as a suspension begins or ends, and then replaces a disk. Each bug was planted in a scratch copy of the production code.

| Bug | Failing seeds of 100 | Directed test that fails |
|---|---|---|
| A suspension keeps no previous voters | 6 | `TestRestartNeedsThreeWitnessesUntilATickFollowsTheSuspension` |
| A tick from before it was applied ends them | 3 | `TestOnlyATickThatNamesTheSuspensionEndsThePreviousVoters` |
| Recovery ignores an uncommitted end | 6 | `TestDiskFromASuspensionNeedsThreeWitnessesAfterItsEnd` |
| Recovery uses the voters of its own disk | 8 | The same |
| Raft keeps counting the suspended voter | 12 | `TestKnownIssueSuspendedVoterCompletesNoQuorum` |
| It does so only after a restart | 0 | The same |
| The suspension is not stored | 94 | The same |
| An even number of voters can have one | 0 | `TestNoVoterIsSuspendedBesideASpareOneOrAmongAnEvenNumber` |
| A membership change does not end it | 0 | `TestMembershipChangeEndsTheSuspensionFirst` |

The second had no directed test at first, and the sixth survived everything until its test restarted from a synced state.

Without a planted bug, 1,500 seeds of that test passed, 300 of each other random test of the log, and 100 of the packs'. Those runs and the figures below predate the followers' reports, which change only when a
suspension is proposed. With the reports, 500 further seeds passed, `bare-majority-restarts` had a gap of 901 ms, and `bare-majority-stalled-disk` of 632, 615 and 600 ms.

The packs' planted bug "ready once a minority has its packs" depended on one of ten random seeds, which the new entries shifted. It now has a scenario of its own.

## Results

In the simulation, with 30 seeds each, a random minority loses power, and then each of three remaining replicas does. Times are the median and the maximum in ms.

| Voters, network | Until a restart is covered | Write gap: same disk | Old disk | Empty disk | From a start of an absent one to the end |
|---|---|---|---|---|---|
| 5, one zone | 1,265; 1,349 | 371; 400 | 361; 400 | 352; 404 | 369; 410 |
| 7, one zone | 1,294; 1,367 | 369; 401 | 387; 400 | 362; 404 | 389; 408 |
| 5, zones 80 ms apart | 1,541; 1,697 | 849; 1,523 | 882; 1,812 | 864; 1,542 | 685; 886 |
| 7, zones 80 ms apart | 1,527; 1,704 | 788; 1,524 | 791; 1,591 | 848; 1,460 | 771; 856 |

Most of the gap in one zone is the 300 ms before the exclusion of the other absent voter.

On processes, with four cores of a machine at a load average of 60 to 100, and three runs each:

| Workload | Before | After |
|---|---|---|
| `bare-majority-restarts`: longest write gap, ms | 19,240 in one run, until the zone returned | 839, 1,045, 1,048 |
| At 500 claims a second, two followers are killed for 4 s and two others partitioned for 3 s: longest write gap, ms | 62, 32, 55 | 55, 45, 53 |
| The same: seal p99, ms | 489, 478, 1,042 | 544, 553, 498 |
| The same: new terms | 0 | 0 |

So the return of the absent replicas costs nothing measurable. The harness replaces a disk only in a ready cluster, so old and empty disks beside two absent replicas ran only in the simulation.
