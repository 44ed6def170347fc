# Another account's true claims multiplied a borrower's bonds

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `stranger-multiplies-borrowers-bonds`.
- **Symptom:** after 40 true claims on single blocks of a wallet, `bcr claim submit` locked 16 bonds, and the TypeScript plan asked for 15.
- **Cause:** both clients made a claim for each range of `GetGaps`.
- **Fix:** they ask the source for one claim from the first range through the last, and check it against the proven events of that whole span.
  Events between the ranges raise the minimum bond, so the claim ends at the range at which it saves most against separate claims. `--empty` merges no
  ranges of a wallet with a proven event. A TypeScript plan does not span an open claim of its account, which `submitPlan` would take for a duplicate.
- **Tests:** `TestClaimHistoryMergesGaps` and test/web/claim-ranges.test.js.
- **Cost:** one history read for a merged claim, and another call of the source for a claim that ends early. Not measured. A faulty source can still end a
  claim between two ranges, which locks at most the bonds of separate claims.
- **Failed attempts:** the first fix (5206a4e) took the 16th range of `GetGaps`, which spans all later ones, for the newest blocks. While a series was behind,
  a TypeScript plan left it out if its events raised the bond, and the history stayed incomplete. That range is now always claimed.
  Always claiming the whole span was not built: 10,000 events between two empty ranges would multiply the bond.
