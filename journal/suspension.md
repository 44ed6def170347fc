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
After the stall, the healthy follower needed the deposed leader's vote. The leader's log was longer, so neither could win, as the review below reproduced. Followers now report the voters that they hear, and those count as responsive.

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

Five replicas with two restarts did not finish in the six minutes that they got. The review found [two bugs](bug-second-lost-disk-undoes-a-recovery.md) there, neither of them in the suspension.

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

The packs' planted bug "ready once a minority has its packs" depended on one of ten random seeds, which the new entries shifted. Two directed scenarios now catch it.

## Results

In the simulation, with 30 seeds each, a random minority loses power, and then each of three remaining replicas does. Times are the median and the maximum in ms.

| Voters, network | Until a restart is covered | Write gap: same disk | Old disk | Empty disk | From a start of an absent one to the end |
|---|---|---|---|---|---|
| 5, one zone | 1,265; 1,349 | 371; 400 | 361; 400 | 352; 404 | 369; 410 |
| 7, one zone | 1,294; 1,367 | 369; 401 | 387; 400 | 362; 404 | 389; 408 |
| 5, zones 80 ms apart | 1,541; 1,697 | 849; 1,523 | 882; 1,812 | 864; 1,542 | 685; 886 |
| 7, zones 80 ms apart | 1,527; 1,704 | 788; 1,524 | 791; 1,591 | 848; 1,460 | 771; 856 |

Most of the gap in one zone was the 300 ms before the exclusion of the other absent voter, which the review removed.

On processes, with four cores of a machine at a load average of 60 to 100, and three runs each:

| Workload | Before | After |
|---|---|---|
| `bare-majority-restarts`: longest write gap, ms | 19,240 in one run, until the zone returned | 839, 1,045, 1,048 |
| At 500 claims a second, two followers are killed for 4 s and two others partitioned for 3 s: longest write gap, ms | 62, 32, 55 | 55, 45, 53 |
| The same: seal p99, ms | 489, 478, 1,042 | 544, 553, 498 |
| The same: new terms | 0 | 0 |

So the return of the absent replicas costs nothing measurable. The harness replaces a disk only in a ready cluster, so old and empty disks beside two absent replicas ran only in the simulation.

## Independent review

A model that had not written the change derived the argument again, and found no history in which a suspension loses an entry. Two majorities of four share two voters, so one forgotten promise costs nothing.

| Case | Why it holds | Checked by |
|---|---|---|
| A disk from an earlier suspension, of another voter | A witness has its end, and three witnesses intersect every majority of five | `TestDiskFromAnEarlierSuspensionCountsNoVoterThatIsSuspendedNow` |
| Two empty disks among the four | Both need the other two, and the suspended voter does not count | `TestTwoEmptyDisksDuringASuspensionNeedBothOtherVoters` |
| A candidate that still counts five | It lacks the tick, which three voters have | The model |
| Reads, term polls and packs | Every quorum is a majority of five, and two witnesses still see each term that had a leader | The simulation |
| A restore from a backup or the archive | A new epoch drops the stored membership | Reading only |
| A replica of the last release | Its rules version differs, so it never connects | Reading only |
| Torn logs | The rules apply to the four. "Every voter" omits the suspended one, whose copy matters only if three others are lost or damaged. | Reading only |

The model matches the code in its voter sets, witness counts and the time at which a configuration applies. It takes the first probe at the restart, when the terms are lowest, which a second restart makes untrue.
So two restarts during a suspension rest on the simulation and the argument.

**The stall of 16 s.** In the simulation, the leader hears only two followers, its messages take 40 ms, and one of those followers' disks hangs. In every stall, a voter was suspended and the deposed leader had the longer log.
The followers' reports did not cover voters that still hear the leader, because those send no pre-votes. Their probes now count too, and end such a suspension within 2 s of the cut.

| Stalls of over 4 s in 40 seeds | No suspensions | First version | With reports of pre-votes | And of probes |
|---|---|---|---|---|
| Two links of the leader are cut | 0 | 10 | 0 | 0 |
| They are cut only toward the leader | 0 | 13 | 13 | 0 |

**The wait for silent voters.** One seed of `TestBareMajoritySurvivesARestartWithAnyDisk` reached 2.03 s after the two bug fixes had shifted it. The leader had stepped down during the 300 ms, and the votes then split.
A restart during a suspension no longer waits. Write gaps of 90 restarts with the same, old and empty disks, as the median and the maximum in ms:

| Voters | One zone, before | After | Zones 80 ms apart, before | After |
|---|---|---|---|---|
| 5 | 349; 413 | 77; 374 | 800; 1,593 | 737; 1,028 |
| 7 | 365; 408 | 72; 340 | 779; 1,603 | 443; 1,000 |

**Availability.** Seeds of 100 that commit after the last event, without and with suspensions, before the review's changes:

| Faults | Three voters | Five voters |
|---|---|---|
| 30% of the links are cut, then one replica crashes | 64; 64 | 98; 98 |
| The same, with each direction by itself | 43; 41 | 73; 73 |
| A majority crashes in turn, and a random one of them returns | 0; 63 | 0; 69 |
| A majority is partitioned in turn, and a random one of them returns | 100; 63 | 100; 69 |

So a real loss remains. After partitions or pauses, the suspended voter alone ends no outage, and neither do both absent voters if two others have failed meanwhile. A partition that jumps to another minority within
one commit is the same case. `bcr cluster vouch` does not help there, but any further replica does, even with an empty disk. We keep it as the default, because each of those cases needs a majority out at once or such a jump, whereas
a restart during a long outage is routine, and its only remedy was a vouch, which can lose writes.

**On processes.** No run in this table had a violation. Each figure is the longest write gap in ms of one run, on four cores at a load average of 60 to 440. The long gaps of the first two are faults of a majority.

| Workload | `faults` | `quorum-loss` | `zone-loss` | `host-faults` | `bare-majority-restarts` | `bare-majority-stalled-disk` |
|---|---|---|---|---|---|---|
| Before the review's changes | 4,145 | 6,002 | 1,054 | 509 | 1,027 | 630 |
| After | 4,148 | 5,837 | 983 | 689 | 1,478 | 615 |

After those changes, 300 new seeds of `TestRandomFaultsAroundSuspensions` and 150 of each variant of `TestRandomFaults` passed.
The clock of `host-faults` ran at 98% before and 85% after, at load averages of about 60 and 360; we did not separate the two causes. One run of `rebuild`, whose 6M claims are too many for
those four cores, failed: it had copied 2,290 of 6,153 MiB at its timeout, and violated no promise.

**Changed tests.** A second review found these as strict as before:

- The model's check for a recovery beside a bare majority is skipped only for bounds in which no suspension can commit. The default bounds run it.
- `TestKnownIssueDamagedStatesDoNotRepairEachOther` keeps its assertions. Its last 5 s only let the stores reopen for the cleanup.
- `TestLeaderWithSaturatedLinkHandsOverAlthoughItCreditsTheClock` has the known issue's scenario and its limit of 2 s, and passed 150 new seeds.
- `TestIncompleteLogAheadOfEveryStoredStateIsDiscarded` has the known issue's scenario, and adds a write.

## Two restarts in the model

A model that had written neither returned to the search that had not finished. Most states were histories in which no violation was possible any longer, so two rules now end those. Five replicas, a suspended start, one campaign and two restarts:

| Change | States without a further entry | With one |
|---|---|---|
| None | Unfinished after 100 s | Unfinished |
| End a history once no campaign can start, and the candidates have every entry that can still commit | 10,684,738 | Not run |
| Ignore a candidate that more voters must refuse than the remaining restarts can change | 3,615,499 | 89,900,195 |
| Let a restarted or recovered witness answer an earlier first probe, with its lower term | 3,972,123 | **97,402,373**, in 332 s on four cores |

None has a violation. The last row closes the gap that the first review named. The same bounds without a suspension now take 4,167,689 states instead of 94,700,370, and without the second round of the fence that search finds its
[bug](bug-second-lost-disk-undoes-a-recovery.md) in 1.5 s instead of 28. `TestPrunedStatesReachNoViolation` follows every ended history of two small models with a planted bug.
The state counts of the earlier table precede these rules.

Two further entries, or two campaigns with two restarts, remain unsearched. The latter needs the rule on votes, which the model lacks.
