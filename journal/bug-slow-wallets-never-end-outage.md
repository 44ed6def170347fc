# A third party's claims kept a book in an outage that had ended

- **Found by:** an independent tester, which was a model.
- **Symptom:** four followed wallets had 60,000 claims each, and got more. 20 s after a fifth was `CLEAN` again in a direct read,
  `bcr verdict --follow` had not reported the end of the outage.
- **Cause:** both clients ended an outage only at `pending_count` 0. Each slow wallet was queued again before the others were searched.
  The same condition kept a follower on a replica that reported `SOURCE_UNCONFIRMED`.
- **Fix:** the end of an outage revalidates only clean verdicts. A response has `clean_verdicts_current` if its stream has evaluated every wallet and
  no pending one is clean. Both clients accept that in both places.
- **Tests:** `TestCleanVerdictsAreCurrentUnlessACleanOrUnevaluatedWalletIsPending`, `TestOutageEndsWhileOnlyWalletsThatAreNotCleanArePending`, and
  its counterpart in `typescript/test/follow.test.js`.
- **Reproductions:** `slow-wallets-never-end-outage`.
- **Cost:** one additional field. Speed was not measured.
- **What remains:** `onCurrent` in TypeScript is about every wallet, so it waits for `pending_count` 0. Constant refutations on slow wallets that
  are clean keep those pending, and so delay the end of an outage.
- **Failed attempts:** none. Ignoring `pending_count` in the clients was rejected: a resumed follower would revalidate verdicts that no replica has read.
