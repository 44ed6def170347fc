# A second lost disk undoes a recovery (fixed)

The review of the [suspension](suspension.md) found both histories by asking what each step of recovery assumes about its witnesses. Both were shown with five voters and no suspension, in rules that predate it.
Each needs two lost disks and precisely delayed messages. The random simulation had found neither.

## A forgotten fence

1. Leader L has an entry that only R has acknowledged. R loses its disk, and probes the other three, A, B and C.
2. A replies to R's fence, loses its disk, and rejoins L's term through L, B and C, which the fence has not reached.
3. L commits the entry with A and with R's old acknowledgement.
4. The fence reaches B and C. R counts A's old reply, and R, B and C elect a leader without the entry.

The model found the same history in 28 s, with five replicas, one entry, one campaign and two restarts. In the simulation it replaced an acknowledged write in three seeds of three.

| Option | Result |
|---|---|
| Replies expire before an empty replica can rejoin | Not built. Safety would rest on a timeout. |
| L forgets R's acknowledgements | Not built. One may still be in transit. |
| Repeat the fence until enough witnesses have replied twice from one run (chosen) | One more round trip, only for an empty or damaged log that finds no leader |

All those witnesses then held the fence at one moment, so every later recovery sees it. An intact log needs no second round: it has forgotten nothing, or is the one old disk that the trust model allows.
With that rule, the model's search ends without a violation after 94,700,370 states.

**Test.** `TestReplyToAFenceDoesNotOutlastTheDiskOfItsWitness`.

## A forgotten pre-vote

A fence or an exclusion covers votes up to one term above the witnesses' term T, because a majority reaches the term before a campaign in its pre-vote. That majority need not exist at one moment.

1. Candidate D is in T+1 after a failed campaign. A grants its pre-vote for T+2, loses its disk, and rejoins T.
2. R grants the pre-vote, votes for D in T+2, loses its disk, and rejoins T. It excludes D only from T+1.
3. R acknowledges an entry, which commits without voter B. B then gets D's request, and D leads without the entry.

The simulation elected D in three seeds of three, with D paused during both recoveries.

| Option | Result |
|---|---|
| Each rejoin excludes one more term | Not built. A crash loop would bar a voter from hundreds of terms, and a partial fence defeats it. |
| A campaign expires | Not built. A suspended machine's clock stops. |
| Count only the votes of those who granted the pre-vote | Not built. It changes how Raft counts, and fails more elections. |
| After any start that it learns of, a replica asks each voter for its term, and votes only in later ones (chosen) | No bound on terms is needed. The request travels ahead of the pre-vote's grant. |

The rule only withholds votes, so it cannot weaken the earlier ones. By our argument it makes the [exclusions](rejoin.md) and their 300 ms redundant. They stay until the model has the rule and it has had a review of its own.

**Test.** `TestCampaignThatOutlastsTwoLostDisksElectsNoLeader`.

## Independent review

A model that had written neither fix found no unsafe history, and one regression. **A replica in a crash loop prevented elections.** Each run's first probe discards the answered terms, so it fails the campaigns in progress.
If the runs are shorter than a campaign, none succeeds. The unit restarts a replica after 1 s, so that takes slow links or disks, or another supervisor.

A replica that runs Raft without a leader now ignores the probes of a new run for four election timeouts after the first probe of the previous one. That is as safe as a lost message: it is no witness of that run.
The cost is up to 1.6 s for a replica that restarts twice in that time and is needed for the quorum. A campaign that takes longer than that can still fail repeatedly.

The longest write gap in the simulation, in s, after the leader of five loses power while a follower restarts periodically. The measurement ends at 20 s.

| Network, period | Without the rule on votes, 5 seeds | With it, 5 seeds | And with the interval, 20 seeds |
|---|---|---|---|
| One zone, 100 ms | 0.31 | 20 | 0.37 |
| Zones 80 ms apart, 100 ms | 0.94 | 20 | 0.95 |
| The same, 250 ms | 0.91 | 20 | 1.02 |
| The same, 1 s | 0.91 | 0.91 | 0.97 |

**Test.** `TestCrashLoopDoesNotPreventAnElection`.

| Question | Answer |
|---|---|
| Can the fence repeat for ever? | Only while a needed witness restarts between any two rounds, because the earlier replies accumulate. |
| Can a lost request or answer block a candidate? | No. Each pre-vote repeats the request. |
| Does a replica of the last release lack the run's id? | It does, but it never connects. Five replicas of a05afb7 with 300 claims were stopped and upgraded, one with an empty disk and one late. They took 100 more claims and a kill of each, and the audit found no violation. |

Before the interval, 380 new seeds of each `TestRandomFaults` test and variant passed, and 40 of the packs'.

## Several crash loops

A second review, also by a model, agreed that an ignored probe is as safe as a lost one. But each replica had an interval of its own, so three loops took turns, and each admitted run raised the term.
With seven voters in zones 80 ms apart, three of them restarting every 500 ms, and a pause of the leader, the four healthy ones then could not finish a campaign.

The loops now share the interval. A run that follows a short one is ignored until the last admitted run of any replica, or the run itself, is four election timeouts old. So a restart still waits at most that long.

| Longest write gap of 60 seeds, s | Median | The three longest |
|---|---|---|
| An interval for each replica | 1.3 | 7.8, and twice the measurement's end at 20 |
| One interval | 1.3 | 2.7, 3.0, 6.3 |

With five seeds each, the longest gap of one to three loops among three, five or seven voters, with periods of 0.1 to 1.7 s, is now 3.5 s. A handover beside one loop takes up to 0.4 s in one zone, and no time without it.

### The seed that took 6.3 s

The test first had a limit of 6 s, which became 20 s after that seed. No document promises either, and 20 s is only where the measurement ends. A third model traced the seed: the healthy replicas went through six terms,
because each witness admits runs at its own times. Every term counted as a failed election, also those of a fence, so the delay of a campaign grew toward 1.2 to 2.4 s, beyond the 1.6 s that the interval leaves it.
A term that a replica enters for a fence now leaves its backoff unchanged.

| Longest write gap of seeds 1 to 301, s | Median | Seeds over 3 s | Longest |
|---|---|---|---|
| An interval for each replica | 1.35 | 31 | 20, the measurement's end |
| One interval | 1.35 | 10 | 6.3 |
| And every admitted run resets the backoff (rejected) | 1.35 | 7 | 5.2 |
| **And a fence does not count** | 1.30 | 2 | 3.6 |
| The same, on seeds 1000 to 1300 | 1.38 | 1 | 3.4 |

Elections are random, so the design has no hard bound. The test's limit is now the pause plus two intervals, 4.2 s, and it always runs the slow seed.

**Test.** `TestCrashLoopsOfAMinorityDoNotPreventAnElection`.
