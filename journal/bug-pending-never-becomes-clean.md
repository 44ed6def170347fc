# A verdict was PENDING for a claim that could never give CLEAN

- **Found by:** an independent tester, which was a model.
- **Symptom:** with a `max_age` of 8 s, no series that met the policy, and a claim with a window of 12 s, the verdict was `PENDING` and then `UNKNOWN`.
- **Cause:** every open claim with the minimum bond and window counted, even if its coverage would be too old at its deadline. So did a series with such a window.
- **Fix:** unless active series with the policy's terms, bond and window continue the coverage, an open claim counts only if its deadline is at most
  `max_age` after the coverage's last block. The open claims of a series whose window is at least `max_age` do not count. A stream keeps the range of
  clock offsets in which a wallet's result holds, and searches again when a stalled challenge clock leaves it.
- **Tests:** `TestVerdictIsPendingExactlyIfWaitingMakesItClean` and the others in `deadlines_test.go`. The first fails without the fix.
- **Reproductions:** `pending-never-becomes-clean`.
- **Cost:** usually one more search for a `PENDING` wallet without such a series, and 24 bytes for each followed wallet. Speed was not measured.
- **Gaps:** `GetGaps` with `max_age_ms` ignores an account's late claims (`TestAccountReplacesItsLateClaimOnce`). `bcr claim submit` sends that field
  (`TestSubmitReplacesItsOwnLateClaimOnce`). So does the TypeScript planner (the test of a late claim in `test/web/package.test.js`, which fails without it). It also no longer offers a claim
  on the newest blocks beside a late claim with the same window, which could not have given `CLEAN`.
- **Failed attempts:** a rule for each claim's own last block was not built, because it excludes the early parts of a history that needs several claims.
  The stream at first reported its cohort's outcome after a search, without the wallet's deadlines. The property test showed that.

## A series whose window is just below max_age

- **Symptom:** the verdict stayed `PENDING` for ever if the window was below `max_age` by less than the time from a block to its claim. There is no reproduction script.
- **Cause:** only the window was compared with `max_age`.
- **Fix:** the series' last open claim shows that time. If its block is too old at its deadline, the series does not keep coverage recent, and its open claims
  get the deadline check too. `GetGaps` with `max_age_ms` then lists their heights, so a borrower can claim them with a shorter window.
- **Tests:** `TestSeriesIsPendingOnlyIfItsBlocksAreRecentOnceFinal` and `TestBorrowerCanReplaceASeriesClaimThatIsFinalTooLate`.
- **Cost:** two more reads for each series in a view. While a series is too late, a stream searches each wallet again after each of its claims. Neither was measured.
  The last claim's deadline stands for the series' earlier open claims, so such a verdict can go from `UNKNOWN` to `CLEAN` without `PENDING`.
