# A host from an old disk image accepted the retired operator token

Found by an independent tester, which was a model. Reproduction: `old-host-image-accepts-retired-token`.

**Symptom.** After a completed `bcr rotate token`, a replica came back from an earlier image. It committed commands with the retired token, and a command with the current one failed there without a failover.

**Cause.** The retirement was only in the replica's own markers and genesis file, and the image has neither.

**Fix.** After each start, a replica asks the members about its token, and accepts it once it has recovered and a majority of the voters has answered.
A marker of `bcr rotate token` at any member retires the token for good. A marker that a replica inferred from a change of its genesis file has another name now, and is put to a vote,
because an outdated file can cause it. `vouch` needs no majority, but obeys the answers that arrive.
A replica with a retired token answers other tokens with `UNAVAILABLE`, and the client tries each replica before it reports `PERMISSION_DENIED`.

**Tests.** `TestOldDiskImageDoesNotReinstateOperatorToken`, `TestOldDiskImageLearnsOfARotationOfOnlyTheGenesisFiles`, `TestOutdatedReplicaDoesNotRetireTheTokenOfItsPeers`.

**Cost.** One more call between replicas. The first operator command after a start can wait 2 s for a silent peer.
A replica that restarts with its old files during a rolling rotation refuses every token until it gets the new ones.

**Limits.** An old image that has never reached a member with a marker accepts the retired token for `vouch`: nothing that it can see differs from a current disk.
If the only peer that answers has an outdated genesis file from an earlier release's rotation, a restarted replica refuses the current token until another answers or that peer stops.

**Rejected.** A retirement in the replicated state, which `vouch` cannot read without a quorum, and which would end the old token on replicas that have not restarted.
