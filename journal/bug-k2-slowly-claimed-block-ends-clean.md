# A block that takes longer than max_lag to claim ends CLEAN (open)

The project's own test of 20 large blocks found it on a saturated machine: see [split-blocks.md](split-blocks.md). It has no reproduction script.

**Symptom.** With 25,000 liquidations a second, the keeper fell over 10 s behind, and 352,001 wallets were `UNKNOWN` with `TAIL_UNCLAIMED`. No alert
was lost.

**Cause.** The claims of a series are sealed in order, so about 500,000 matches take the default `max_lag`. That the keeper lacked processor time in
those runs is inferred.

**Fix.** Not attempted. The registry would have to accept the claims of a series out of order, which would only raise the limit.

**Test.** `TestKnownIssueSlowlyClaimedBlockEndsClean`, which is expected to fail. It seals the parts of one block on injected time. It runs no keeper,
so it does not measure the limit.
