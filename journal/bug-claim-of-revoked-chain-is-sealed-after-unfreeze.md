# A claim that was prepared on a revoked chain was sealed after the unfreeze

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `claim-of-revoked-chain-is-sealed-after-unfreeze`.
- **Symptom:** a client resent a claim throughout a freeze. The new attestors' chain had an event in its range, so it lost its bond.
- **Cause:** only the keeper set `SubmitClaimRequest.attestor_epoch`.
- **Fix:** both clients send the attestor epoch that they read before they asked the source. After a refusal they move to a later
  epoch only if `ListSeries` shows no unfreeze since, because a rotation replaces no block. `bcr claim sign` works offline and
  knows no epoch; the procedure in docs/api.md adds the field, which is not signed.
- **Tests:** `TestSignedClaimIsNotSealedOnceItMayBeFalse`, typescript/test/proven-events.test.js.
- **Cost:** a claim in flight during a rotation takes one more read and one more attempt. One in flight during an unfreeze must be
  prepared again, even if it was true.
- **Failed attempts:** none.
