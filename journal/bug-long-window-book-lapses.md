# A book with a window above half of `max_age` lapses in every cycle

- **Found by:** an independent tester, which was a model, from the code.
- **Symptom:** without a series, with `max_age: 20s` and a `--wallets --window 12s` run each second, the wallet was not `CLEAN` for 3 or 4 samples of each cycle.
  It stayed `CLEAN` with a window of 5 s, and with `--through-height`.
- **Cause:** a run renews a wallet only once its open claim is final, so the next is final two windows after the first's last block.
- **Why it is open:** such a window needs overlapping claims, each with its own bond, and `--wallets` promises no second claim while one is open. A run cannot tell
  a renewal from a resumption, nor when the next run comes. No fix was attempted.
- **Test:** `TestKnownIssueRenewalIsDeferredUntilTooLateForMaxAge`.

Fixed later, when [planning moved to the replica](planning.md). An ordinary test has replaced the one above.
