# A verdict alternates between PENDING and UNKNOWN (open)

- **Found by:** an independent tester, which was a model.
- **Symptom:** no series meets the policy, and an open claim's deadline is within about 1 s of the time at which its coverage exceeds `max_age`.
  Single reads changed up to 16 times in 70 reads, 0.1 s apart. No verdict was wrongly `CLEAN`.
- **Cause:** the [deadline check](bug-pending-never-becomes-clean.md) compares the lender's time, in whole seconds, with the challenge clock,
  which advances every 100 ms. Their difference oscillates by 1 s.
- **Fix:** none. The deadline check stays, because without it a claim that is late by any amount gives `PENDING` for its whole window.
- **Test:** `TestKnownIssueVerdictAlternatesNearClaimDeadline`, expected to fail.
- **Reproductions:** `verdict-alternates-near-claim-deadline`.
- **Attempts:** three designs were rejected by analysis, and none was built.
  - A margin or rounding moves the range of deadlines that alternate, and does not shrink it.
  - The fraction of the replica's second shrinks that range to one tick, but only if the lender's clock agrees with the replica's.
  - Hysteresis makes a verdict depend on a replica's earlier reads, so the signers of a certificate could disagree at one commit index.
- **Left to try:** store the leader's wall time in each tick, so that the state gives a deadline in Unix time. That changes the log and state formats.
