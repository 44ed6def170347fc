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
reaches no member cannot know who was removed. A removed key can still read. Replacing the authority ends all three.

**Tests.** `TestNonMemberChangesNeitherLogNorTerm`, `TestRecoveryIgnoresRemovedReplica`, the two `TestReturningFollowerAccepts` tests, and
`TestMemberCallIsAnsweredOnlyForConfiguredPeer`.

**Cost.** One id in the membership for each removal. Speed was not measured.

**Rejected.** Refusing every non-member's connection: a follower whose known members were all replaced during a partition could not return.
