# `RESTARTABLE` said yes for the only replica that connected the others

Found by an independent tester, a model. Reproduction: `restartable-ignores-partial-partition`.

**Symptom.** Two of three replicas could not reach each other. `bcr cluster status` called the third restartable, and stopping it ended writes.

**Cause.** The command counted ready voters, and did not ask whether they reach each other.

**Fix.** It reads each ready voter's health, and requires one of the remaining voters to reach a majority in both directions.

**Test.** `TestRestartNeedsAVoterThatReachesAMajority` fails without the fix.

**Cost.** One more call to each voter. A voter's health is up to 2 s old, so with three voters the others can be shown as not restartable for that long after one has returned.
