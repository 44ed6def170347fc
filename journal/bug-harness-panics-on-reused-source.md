# The harness panics with a reused source directory

A model found it while it ran `bcr-harness run` with `--source-dir`.

**Cause.** The plan forges a member by changing its last data byte. The liquidations that a run adds to the chain have no data, and a later run can choose one of them.

**Fix.** Such a member first gets a data word.

**Test.** `TestLiveLiquidationOfAnEarlierRunCanBeForged`, which panicked before the fix.
