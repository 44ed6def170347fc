# An open claim that was too late for `max_age` blocked every renewal of a book

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `late-open-claim-blocks-book-renewal`.
- **Symptom:** after a `--wallets` run with a window above `max_age`, and one that replaced its claims, each renewal sealed nothing. `CLEAN` lapsed until the long window ended.
- **Cause:** any open claim of the account deferred the renewal, even one that did not count.
- **Fix:** a claim defers no renewal if its last block will be older than `max_age` when it is final, and a new claim would have a shorter window.
- **Test:** `TestClaimHistoryDefersNoRenewalForAClaimThatIsTooLate`.
- **Failed attempt:** a claim that a series continues also counted as late (`history-claim-before-series-counts-as-late`, `TestClaimHistoryDefersTheBlocksAfterASeries`).
  Exempting those claims blocked renewals again once a final claim had replaced one (`replaced-late-claim-before-series-blocks-renewal`,
  `late-claim-below-first-height-blocks-renewal`, the same test).
- **The same mistake elsewhere:** a claim that ended below `first_height` deferred renewals too (`timely-claim-below-first-height-blocks-renewal`, the same test).
- **Cost:** the renewal locks its bond beside that of the late claim.
