# A restart while two of five replicas are down ends the quorum (fixed)

The operator guide described it. An independent tester, which was a model, showed it on running processes. Reproduction:
`k21-restart-with-two-replicas-down`.

**Symptom.** Replicas 4 and 5 are down, and replica 3 restarts. The three running replicas have no quorum until a fourth returns, or until `bcr
cluster vouch 3`.

**Cause.** After every start, [recovery](recovery.md) needs replies from three of the four other voters.

**Why surviving an old disk needs it.** Take two histories. In the first, replica 3 restarts with its current disk. In the second, replicas 1 and 2
are cut off while 3, 4 and 5 acknowledge a claim; then 4 and 5 stop, and 3 restarts from a copy of its disk that precedes the claim. Replicas 1, 2 and
3 have the same disks and receive the same messages in both, so they must act alike. If they form a quorum, the second history loses an acknowledged
claim. A marker of a clean shutdown does not help, because the old copy can have one too. Only a fact from outside the disk tells the two apart, such
as a hardware counter or the word of the operator, which `vouch` is.

**Fix.** A [suspension](suspension.md) rules out the second history before the restart. The limit remains if the restart comes within 2 s of the other two failures.
Six voters need the same three witnesses and have them, so the deployment guide uses six hosts.
`TestSixVotersSurviveARestartAfterTheLossOfAZone` and the workload `zone-loss` test that.
The longest write gap of that workload was 1.0 s on a quiet machine, and 1.9 and 3.0 s while other work saturated its four cores.

**Test.** `TestEachReplicaRestartsWhileTwoOfFiveAreDown`.
