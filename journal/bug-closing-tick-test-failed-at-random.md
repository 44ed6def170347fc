# The test of refutations around the closing tick failed at random

Found by a developer, a model, in repeated runs.

**Symptom.** `TestRefutationsAroundTheClosingTickSettleOnce` failed 10 of 120 runs of the released code: a refutation that it took to be 61 to 64 ms early was
too late.

**Cause.** The test estimated the deadline from a value that it polled every 50 ms, and allowed 10 ms beyond that. A trace showed regular ticks and whole
windows, but a value that was 59 ms old, because a linearizable read takes up to 9 ms beside 250 others.

**Fix.** The test measures the time since its previous read, and keeps the same 10 ms beyond it. At a second model's request, it allows at most 25 ms for the reads.

**Test.** 200 of 200 runs pass.

**Cost.** None.
