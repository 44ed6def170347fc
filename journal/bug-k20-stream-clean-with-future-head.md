# A stream stayed CLEAN while a single read said HEAD_IN_FUTURE

- **Found by:** [verdict-monitoring.md](verdict-monitoring.md) described it, and an independent tester, which was a model, showed it on running processes.
- **Symptom:** with a stopped keeper and a lender's clock 70 s behind, a new claim on the wallet changed the single read but not the stream.
- **Cause:** a stream assumed that added coverage cannot change `CLEAN`, and did not search the wallet.
- **Fix:** it assumes that only while no claim reaches a block in the lender's future. The state keeps, in memory, the latest
  timestamp of the claims that it has sealed. The stream adds those of the claims and series that its searches have seen.
- **Test:** `TestStreamIsNotCleanOnceAClaimOnTheWalletReachesTheFuture`, which fails without the fix.
- **Reproductions:** `k20-stream-clean-with-future-head`.
- **Cost:** while a block is in its lender's future, a stream searches each wallet that gets a claim. Not measured.
- **Not changed:** a resumed stream skips a verdict that came and went while it was disconnected, and reports only the latest event. What it reports
  equals a single read. The skipped verdicts depended on the lender's clock and on a replica's confirmations, which no replica stores. A history lists every event.
- **Failed attempts:** none.
- **Still open:** that second case (`TestKnownIssueResumedStreamSkipsIntermediateChanges`). It has no reproduction script, and no fix was attempted.
