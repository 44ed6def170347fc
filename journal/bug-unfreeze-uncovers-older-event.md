# After an unfreeze, a verdict named an older event than the latest valid one

Found by an independent tester, a model. Reproduction: `unfreeze-uncovers-older-event`.

**Symptom.** A wallet had events at heights 0, 4 and 26, and an unfreeze revoked the last. `StreamVerdicts` named the one at 0. The kind, `EVENTS_FOUND`, was right.

**Cause.** A claim indexes only its last match. The members of partly revoked claims were searched only if the index had no valid event at all.

**Open.** See `TestKnownIssueUnfreezeUncoversAnOlderEvent`.

**Failed attempt, undone.** Searching those claims whenever a later indexed event is revoked named the right event, but let a third party's claims delay others.
1,500 large claims on one wallet delayed every verdict by 7 s (`partly-revoked-claims-block-verdicts`). With a yield before each body, 3,000 different ones ended the stream
of a whole book (`distinct-revoked-claims-end-follower`). With at most 16 bodies for each wallet, 198 such wallets did (`revoked-claims-on-many-wallets-end-follower`).
A fix also needs a stream to give up a slow search for an event, as it does one for coverage.

**Kept.** The search that runs if no valid event is indexed yields before each body, and reads equal ones once; see `TestSearchOfPartlyRevokedClaimsYieldsBeforeEachDistinctBody`.
