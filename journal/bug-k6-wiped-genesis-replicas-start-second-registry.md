# Empty replicas did not ask the members that were added later

Found by independent testers, which were models. Reproductions: `k6-wiped-genesis-replicas-start-second-registry` and
`empty-replica-never-finds-added-members`.

**Symptom.** The wiped replicas of genesis started an empty registry beside two running voters with the data. With other faults, an
empty replica waited indefinitely although three intact voters were probing it.

**Cause.** A recovering replica learned of others only from Raft messages, which a recovering peer does not send. The first start
considered only the replicas of genesis.

**Fix.** Recovery probes every replica that has a connection to this one. An empty replica gives its peers twice the election timeout
to connect, and a first start needs a reply from each of them. A voter that is down or cut off for that time still cannot prevent it:
nothing distinguishes that case from a real first start.

**Tests.** `TestEmptyInitialMembersStartNoClusterBesideAddedVoter` and `TestEmptyDiskFindsAddedVotersThatAreRecovering`.

**Cost.** A start with an empty log waits 0.8 s at the default election timeout.

**Failed attempt.** With the wait in the core, every simulated first start drew other random numbers, and two tests with fixed seeds
failed. `TestClockKeepsPaceWhileApplyIsOverloaded` got 92% instead of over 95%. In `TestEmptyDisksDoNotWitnessForEachOther`, a replica
won an election just after its snapshot, so two others needed one too. Both tests depended on their seed, [until they were corrected](bug-k33-tests-changed-after-failures.md#two-simulations-that-depended-on-their-seed). The wait is for
connections, so it is the environment's, and simulated connections take no time unless a test says so.

## With the added voters stopped

**Cause.** The wiped replicas had the same files and received the same messages as at their first start.

**Fix.** Each replica keeps a marker of every member outside `data/`. `bcr cluster add` writes the same markers into the cluster directory and the
hosts' files, from which a lost disk is installed again. Probe replies carry them, and one marker of an id that the genesis file lacks prevents every first start.

**Tests.** `TestWipedInitialReplicasStartNoRegistryBesideStoppedVoter`, `TestOneMarkerOfStoppedVoterPreventsFirstStart` and
`TestMarkersReachNewReplicaDirectoriesButNoRestoredRegistry`.

**Cost.** The replica directory must be writable; otherwise the replica logs an error. Discarding a registry that ever had another member also takes deleting `markers/`.

**Rejected.** A marker from `bcr init replica`: a spare replica that is prepared before the first start would prevent that start.

**Still open.** If every initial replica is installed from files that predate the addition, its files and messages are those of a real first start, so no
protocol can start in one case and wait in the other. Only a separate command for the first start would tell them apart, which would break every documented deployment.
`TestKnownIssueEmptyInitialMembersWithoutMarkersStartClusterBesideStoppedVoter` shows it.
