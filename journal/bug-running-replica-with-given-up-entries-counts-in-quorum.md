# A running replica with given-up entries counted in the quorum

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `running-replica-with-given-up-entries-counts-in-quorum`.
- **Symptom:** a replica was paused during a vouch that [gave up its committed entries](bug-flipped-log-bit-beside-old-disk-loses-sealed-claim.md). Afterwards a transfer that only a minority had stored
  was acknowledged, and could be lost. The trust model excludes that vouch.
- **Cause:** only recovery compared the logs. Raft answers an append below its commit index with that index, and the leader accepted the answer once its own log was as long.
- **Fix:** an acknowledgment carries the term of its entry, and the leader counts it only if it has that entry. Otherwise it names its own entry at that index. A replica whose committed log
  contradicts a leader's append, snapshot notice or read index runs recovery again, which asks for an empty directory.
- **Tests:** `TestRunningHolderOfGivenUpEntriesDoesNotCountInTheQuorum`, `TestRunningHolderOfGivenUpEntriesAsksForAnEmptyDirectory` and `TestReplicaAnswersNoReadWhoseIndexNamesAnotherEntry`. Each fails without the fix.
- **Cost:** one more number in each acknowledgment and read reply.
- **Failed attempt:** only the follower's check. A probing leader sends empty appends within the common prefix, so the false acknowledgment came first.
- **Related limit:** the order of two vouches that give up entries rests on the replicas' wall clocks.
