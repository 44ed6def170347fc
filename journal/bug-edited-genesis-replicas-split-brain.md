# An edited genesis file gave a replica another quorum

Found by independent testers, which were models. Reproduction: `edited-genesis-replicas-split-brain`.

**Symptom.** After two of five entries were removed from `replicas`, a wiped replica recovered with three voters. Both sides of a
partition then acknowledged claims.

**Cause.** The first membership was in neither the log nor the first state, so each start read it from the file again.

**Fix.** The log stores a membership at or after its base (`core/load.go`). The first start stores the file's, once all initial voters
name the same ids. An empty replica takes it from a peer's probe reply, or installs a snapshot if no peer's log starts there. A log of
format 1 gets its membership from its own state or a peer's. If no reachable state was ever flushed, the file is read one last time,
provided that the files of the running replicas agree (`TestUpgradeWithoutAnySyncedStateRequiresEqualInitialMembers`).

**Tests.** `TestEditedInitialMembersDoNotChangeVoters`, `TestFirstStartRequiresEqualInitialMembers` and `TestRandomFaultsWithDamage`
in the simulation, and `TestMembershipOutlastsReleasedSegments`.

**Cost.** Raft log format 2. Speed was not measured.

**Rejected.** A snapshot for every empty replica: after a power loss before the first flush, no state has a membership to offer.

## An equal edit of every file

That last read trusted an equal edit of every running replica's file, and earlier releases stored the first membership nowhere else.

**Fix.** The read waits for `bcr cluster vouch`, unless the file is older than the data directory and each of its subdirectories, and lists exactly the ids of its
`signers` (`provision/genesis_age.go`). One such replica suffices, because the others take the membership from it. The modification time is the only record of an edit, so an edit that
also changes `signers` and is given an earlier time than the data is not detected. Nor is one of `limits` (`TestKnownIssueGenesisEditedBeforeDataWasCopiedIsTrusted`).

**Tests.** `TestUpgradeWithoutAnySyncedStateDistrustsEquallyEditedFiles` and `TestGenesisIsOriginalOnlyIfItPredatesTheDataAndMatchesItsSigners`.

**Cost.** An upgrade after a crash of every replica, before the first flush, needs one vouch if the file was rewritten for another reason, such as a rotation.

**Rejected.** A vouch in every such upgrade, which would stop unedited clusters too.
