# A stream stayed CLEAN while a single read said HEAD_IN_FUTURE

- **Found by:** [verdict-monitoring.md](verdict-monitoring.md) described it, and an independent tester, which was a model, showed it on running processes.
- **Symptom:** with a stopped keeper and a lender's clock 70 s behind, a new claim on the wallet changed the single read but not the stream.
- **Cause:** a stream assumed that added coverage cannot change `CLEAN`, and did not search the wallet.
- **Fix:** it assumes that only while no claim reaches a block in the lender's future. The state keeps, in memory, the latest
  timestamp of the claims that it has sealed. The stream adds those of the claims and series that its searches have seen.
- **Test:** `TestStreamIsNotCleanOnceAClaimOnTheWalletReachesTheFuture`, which fails without the fix.
- **Reproductions:** `k20-stream-clean-with-future-head`.
- **Cost:** while a block is in its lender's future, a stream searches each wallet that gets a claim. Not measured.
- **Failed attempts:** none.

## A resumed stream reported only the latest event

- **Symptom:** of two liquidations that were proven while a follower was disconnected, it got the second. There is no reproduction script.
- **Cause:** a resumed stream compared the cursor only with the current verdict.
- **Fix:** it finds the cursor's event in the wallet's index, and reports the later ones in order. The index has every event that was ever the wallet's latest,
  so the replay needs no body, and a third party's claims do not slow it. An update replays 256 events and one more for each wallet. While they write a row, the command and the
  TypeScript client now store a cursor of no verdict instead of 0, so a crash repeats events instead of skipping them.
- **Tests:** `TestResumedStreamReportsEachEventAfterItsCursor`, `TestStreamThatResumesFromARevokedEventReportsEveryEvent` and
  `TestFollowerResumesAfterACrashWithACursorThatReplaysEvents`.
- **Cost:** a resumed wallet with a new event has its indexed events read once. Cursors did not change.
- **Limits:** no stream reports an event that is proven when a later one is already the verdict.
- **Failed attempt:** a wallet that gained a loan resumed from 0, so its other loans got only the latest event (`new-loan-hides-missed-event-of-existing-loan`).
  It now replays all its events (`TestNewLoanDoesNotDisableTheReplayForItsWallet`).
- **Still open:** a verdict without an event that came and went (`TestKnownIssueResumedStreamSkipsIntermediateChanges`). It cannot be reconstructed: it depended on
  the lender's clock and on one replica's confirmations, which no state holds.
