# After an unfreeze, a verdict named an older event than the latest valid one

Found by an independent tester, a model. Reproduction: `unfreeze-uncovers-older-event`.

**Symptom.** A wallet had events at heights 0, 4 and 26, and an unfreeze revoked the last. `StreamVerdicts` named the one at 0. The kind, `EVENTS_FOUND`, was right.

**Cause.** A claim indexes only its last match. The members of partly revoked claims were searched only if the index had no valid event at all.

**Fix.** They are searched whenever a later indexed event is revoked, from the height of the valid one, and the latest of all is named.

**Test.** `TestVerdictNamesTheLatestValidEventOfPartlyRevokedClaims` fails without the fix.

**Cost.** Such a wallet's verdict reads those claims' bodies, and fails if no replica has one.

**Failed attempt.** The first fix read every such body without yielding, so 1,500 large claims of a third party delayed other wallets' verdicts by 7 s
(`partly-revoked-claims-block-verdicts`). The search now yields before each body, and reads equal ones once; see `TestSearchOfPartlyRevokedClaimsYieldsBeforeEachDistinctBody`.
With different members, 3,000 of them still ended the stream of a whole book (`distinct-revoked-claims-end-follower`). So the search reads at most 16 bodies once it has an event.

**Open.** Past those 16, the verdict can name an older event. Without any valid event, it reads every body, as it always has, and a stream waits for that.
See `TestKnownIssueManyPartlyRevokedClaimsHideTheLatestEvent`.
