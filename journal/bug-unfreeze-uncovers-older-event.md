# After an unfreeze, a verdict named an older event than the latest valid one

Found by an independent tester, a model. Reproduction: `unfreeze-uncovers-older-event`.

**Symptom.** A wallet had events at heights 0, 4 and 26, and an unfreeze revoked the last. `StreamVerdicts` named the one at 0. The kind, `EVENTS_FOUND`, was right.

**Cause.** A claim indexes only its last match. The members of partly revoked claims were searched only if the index had no valid event at all.

**Failed attempt, undone.** Searching those claims whenever a later indexed event is revoked named the right event, but let a third party's claims delay others.
1,500 large claims on one wallet delayed every verdict by 7 s (`partly-revoked-claims-block-verdicts`). With a yield before each body, 3,000 different ones ended the stream
of a whole book (`distinct-revoked-claims-end-follower`). With at most 16 bodies for each wallet, 198 such wallets did (`revoked-claims-on-many-wallets-end-follower`).
A fix also needs a stream to give up a slow search for an event, as it does one for coverage.

**Fix.** Once a verdict meets a revoked match, it asks the [proven set](proven-set.md) for the last event after the latest indexed one. The set holds each event once, however many
claims list it, so a third party's claims add no work, and the search loads one body: that of its result. The failed attempt had no such set.
`TestUncoveredEventCostsOneBodyAfterAnyNumberOfClaims` counts the yields and the bodies, and the model test now requires the latest event.

**Limit.** While the set lags, or lacks the bodies, the search reads the positions of each partly revoked claim, as a history does.
