# A waiting membership command undid a later one

Found by an independent tester, which was a model. Reproduction: `waiting-membership-command-reverts-later-one`.

**Symptom.** `bcr cluster remove 3` waited for two stopped replicas, and `add 3` succeeded meanwhile. When the two returned, replica 3 was
removed. A waiting `add` likewise restored a mistyped client URL.

**Cause.** The command id was checked once, before the wait. Neither the membership entry nor the change of signers depended on it. The client
also issued a superseded command again under a new id.

**Fix.** Before each membership entry, the replica checks that its command is still the operator's last. The entry names the membership's index,
and every successful `add` or `remove` changes that index, so an entry that was already in transit is stale. The change of signers carries the
command's id. The client returns `SUPERSEDED` for these two commands.

**Tests.** `TestWaitingRemovalHasNoEffectAfterALaterAddition`, `TestWaitingAdditionHasNoEffectAfterALaterCommand` and
`TestCallWithoutChangesInvalidatesAnEarlierChange`.

**Cost.** Any later command of the operator abandons a waiting `add` or `remove`, so they cannot run concurrently. One that changes nothing
commits one more entry, which makes the seals in transit stale, as a replica's restart does. Speed was not measured.

**Limits.** An abandoned command ends only when its wait does. No attempt failed.

## A change in transit

A model's review found that a change whose precondition had passed could still commit just after a later command that changes no member.

**Cause.** The check and the commit were separate steps, and only a later membership command made the change stale.

**Fix.** The entry of every operator command gives the membership a new index (`Payload.fences_membership`). A separate fence before or after it would leave a gap.

**Test.** `TestOperatorCommandInvalidatesChangeInTransit`.

**Cost.** An operator command makes the seals in transit that have an external body stale, as a restart does, and the replica repeats them. Speed was not measured.
