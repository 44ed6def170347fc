# Tests of real clusters assumed that no election occurs

Found by a developer, a model, in runs that stopped random replica processes for up to 1 s. None of these failed in CI.

**Symptom.** Six tests of `internal/node` failed with "has had no leader with a quorum" or `REASON_NO_QUORUM`. `TestSweepFeedHasNoGapsFromAnyStart`
failed most often, because it keeps a stream open for 500 claims.

**Cause.** They send each request once, to one replica. A replica that has had no leader for 750 ms refuses requests and ends its streams, as it should.

**Fix.** Five now run on injected time: that test, `TestBadInputIsRefusedAndChangesNothing`, `TestMembersAndAbsenceProofsAreServedByEveryReplica`,
`TestStreamMembersSendsEveryMemberInSmallMessages` and `TestWeakVerdictsExpireOnAReplicaWithoutAQuorum`. The last stops its replicas instead of killing them.
`TestReplicaWithoutAQuorumServesOnlyWeakReads` still kills processes, and first waits until its replica serves the claim.

**Test.** Each of the five fails for a mutant of the code that it guards. The test of `StreamMembers` did not at first: `client.WithDefaults` overrode its
limit on the size of a message, so a message of 7 MB passed. It now measures each message.

**Cost.** Those five no longer use real sockets or disks.

## Causes found by reading

| Cause | Fix |
|---|---|
| A test on injected time had 5 minutes of real time. Under `-race` on oversubscribed cores, the slowest took 144 s. | Its timeout follows that of `go test`. |
| The property tests of `raftlog` and `confirm` drew a new seed in each run. Each passed 5,000 cases. | The default seed is 1. |
| `devnet.FindFreeAddresses` keeps a random block of ports until its process ends. A stopped cluster whose block it took waits only 2 minutes to restart. | It prefers 16 blocks that clusters take last: `TestClustersAndSpareAddressesPreferDisjointBlocks`. |

## A test of the body store

`TestFindCopyReportsNoAbsenceDuringAReplay` failed once under `-race` with "body not found". It took an answer of `FindCopy`, which reads the segments, for
the end of the replay, and then read the incomplete index. It now waits for the replay.
