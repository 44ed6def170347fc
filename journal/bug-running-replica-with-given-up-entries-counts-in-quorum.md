# A running replica with given-up entries counts in the quorum (open)

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `running-replica-with-given-up-entries-counts-in-quorum`.
- **Symptom:** a replica was paused during a vouch that [gave up its committed entries](bug-flipped-log-bit-beside-old-disk-loses-sealed-claim.md). Afterwards a transfer that only a minority had stored
  was acknowledged, and could be lost. The trust model excludes that vouch.
- **Cause:** only recovery compares the logs. Raft answers an append below its commit index with that index, and the leader accepts the answer once its own log is as long.
- **Failed attempt:** restarting recovery when an append contradicts a committed entry. A probing leader sends empty appends within the common prefix, so the false acknowledgment came first. It was undone.
- **Not tried:** adding the acknowledged entry's term to the answer, for the leader to compare, together with that attempt.
- **Related limit:** the order of two vouches that give up entries rests on the replicas' wall clocks.
- **Test:** `TestKnownIssueRunningHolderOfGivenUpEntriesCountsInTheQuorum`, which is expected to fail.
