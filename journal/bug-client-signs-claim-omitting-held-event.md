# Clients signed or resent a claim that omits an event which the registry holds

- **Found by:** independent testers, which were models.
- **Reproductions:** `client-signs-claim-omitting-held-event`, `l11-omission-check-ends-at-64-events`,
  `claim-submit-keeps-source-that-omits-held-event`, and the browser case W9.
- **Symptom:** with a source that lacks an event which `bcr history` prints, the claim was sealed and refuted, and lost its bond. Where
  the client did notice the omission, it tried no other source.
- **Cause:** `GetGaps` took `proven_positions` from the match index, which has only the last members of a claim on a wallet, and
  stopped silently at 64 positions or 4,096 keys. `ClaimScope` and resends checked nothing. The check ran outside `CallSources`.
- **Fix:** `GetGaps` lists events as `GetHistory` does. If it lists any, both clients compare the members with every page of
  `GetHistory`; so do `ClaimScope` and each resend after a call's own retries. In Go an omission is a failure of that source. A resend that
  is withheld ends as an unknown outcome, since an earlier attempt may be in flight. `Account.SubmitClaim` and `bcr claim sign` still
  sign what their caller gives them.
- **Tests:** `TestClaimHistoryChecksEveryMemberOfAnEarlierClaim`, `TestSignedClaimIsNotSealedOnceItMayBeFalse`,
  typescript/test/proven-events.test.js.
- **Cost:** `GetGaps` reads the bodies of the wallet's claims in its gaps, and a wallet with events there needs `GetHistory` calls. See the measurements of
  [the client](bug-client-repeats-history-reads.md) and of [`GetGaps`](bug-gaps-reload-and-retain-bodies.md).
- **Failed attempts:** none.
- **Still open:** `bcr claim sign` checks no omission and sets no attestor epoch (`TestKnownIssueOfflineSigningChecksNoOmissionAndSetsNoEpoch`). It
  has no reproduction script. No fix is possible in that command: like a wallet, it is documented to work offline, and both values are known only to the
  registry. The registry cannot refuse such a claim either, because `bcr claim submit --empty` is documented to seal one. The procedure in docs/api.md has
  both steps.
