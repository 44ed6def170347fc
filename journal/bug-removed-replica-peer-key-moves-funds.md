# The key of a removed replica could commit any command

Found by independent testers, which were models. Reproduction: `removed-replica-peer-key-moves-funds`.

**Symptom.** A removed replica's `peer.key` forwarded an unsigned transfer, and the leader committed it.

**Cause.** Every replica certificate of the authority was trusted. The same key could also send appends, votes, fences, replies to a
recovering replica, and bodies.

**Fix.** Only members can propose (`core/senders.go`) or store a body (`Transport.HandleMemberCall`). The membership records the removed
ids, whose Raft messages, fences and probe replies are ignored. An id that a replica has never known is heard only while that replica has
no working quorum, because it may then have missed the addition of its leader. An id that was added again needs another member's word.

**Limits.** Removals before rules version 4 were not recorded. An id that the genesis file names counts as removed once it is no member, and
`bcr cluster remove` records any other (`TestInitialMemberRemovedUnderEarlierRulesIsIgnored`, `TestRemovalOfANonMemberIsRecorded`). Until then, a replica without
a quorum hears that key (`TestKnownIssueAddedMemberRemovedUnderEarlierRulesIsHeard`): after a compaction, no stored data tells it from a missed addition. An empty replica that
reaches no member cannot know who was removed. Replacing the authority ends both.

**Why the first limit has no fix.** A follower without a quorum gets the same heartbeat from that key as from a leader whose addition it has missed, and the key's holder can
forge any log that would prove an addition, because entries are not signed. Asking a known member first would strand a follower whose known members were all replaced
(`TestReturningFollowerAcceptsLeaderThatItDoesNotKnow`). Only the operator has the missing id, and the upgrade steps ask for it.

**Reads.** A removed key could still fetch the log, snapshots, bodies, headers and signatures. Each is now refused once the removal is applied (`TestRemovedReplicaCannotRead`,
`TestRemovedReplicaCannotFetchTheLog`). Probes and progress calls are still answered, because a replica that removes itself needs them.

**Tests.** `TestNonMemberChangesNeitherLogNorTerm`, `TestRecoveryIgnoresRemovedReplica`, the two `TestReturningFollowerAccepts` tests, and
`TestMemberCallIsAnsweredOnlyForConfiguredPeer`.

**Cost.** One id in the membership for each removal. Speed was not measured.

**Rejected.** Refusing every non-member's connection: a follower whose known members were all replaced during a partition could not return.
