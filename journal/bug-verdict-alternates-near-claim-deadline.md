# A verdict alternates between PENDING and UNKNOWN (partly fixed)

- **Found by:** an independent tester, which was a model.
- **Symptom:** no series meets the policy, and an open claim's deadline is within about 1 s of the time at which its coverage exceeds `max_age`.
  Single reads changed up to 16 times in 70 reads, 0.1 s apart. No verdict was wrongly `CLEAN`.
- **Cause:** the [deadline check](bug-pending-never-becomes-clean.md) compares the lender's time, in whole seconds, with the challenge clock,
  which advances every 100 ms. Their difference oscillates by 1 s.
- **Fix:** if the lender's clock is within 0.5 s of the replica's, the check uses the replica's milliseconds. Deadlines then alternate only within one tick, and a stream
  and a single read use the same time. The age of final coverage, and so `CLEAN`, still depends only on the lender's clock.
- **Tests:** `TestVerdictIsSteadyNearADeadlineIfTheLendersClockAgrees`. `TestKnownIssueVerdictAlternatesNearClaimDeadline` has a lender with another clock, and is expected to fail.
- **Cost:** none.
- **Reproductions:** `verdict-alternates-near-claim-deadline`.
- **Still open:** the remaining range. The two clocks are read at different times, so some deadline always lies between two readings. These designs were rejected by analysis:
  - A margin or rounding moves the range of deadlines that alternate, and does not shrink it.
  - Hysteresis makes a verdict depend on a replica's earlier reads, so the signers of a certificate could disagree at one commit index.
  - The leader's wall time in each tick would give a deadline in Unix time. A leader's wrong wall clock, which the trust model allows, would then change verdicts.
  - Without the deadline check, a claim that is late by any amount gives `PENDING` for its whole window.
