# A transfer with an unknown outcome was resent without end after a restore

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `transfer-hangs-after-restore`.
- **Symptom:** `bcr account transfer` still ran after about 290 `WRONG_EPOCH` answers.
- **Cause:** `WRONG_EPOCH` is rightly inconclusive, but precedes the check of the expiry, so `sendUntilKnown` never got a final answer.
- **Fix:** that answer ends the resends of a transfer or claim. The error is `OUTCOME_UNKNOWN`, because the backup may have the request.
- **Test:** `TestResendEndsWithAnUnknownOutcomeAfterARestore`.
- **Cost:** none.
- **Failed attempts:** none.
