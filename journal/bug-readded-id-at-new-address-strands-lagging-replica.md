# A replica that missed a member's move to a new address never caught up

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `readded-id-at-new-address-strands-lagging-replica`.
- **Symptom:** a member was removed and added again at another address while a replica was paused, and became the leader. That replica stayed without a quorum, and could not vote for it.
- **Cause:** it sent its answers to the address in its own membership, which only that leader could update.
- **Fix:** a replica without a quorum already probes its members. It now takes their addresses from the newest log among the replies.
- **Test:** `TestReturningFollowerFindsLeaderThatWasAddedAgainAtAnotherAddress`.
- **Cost:** none.
