# The documented upgrade retired the only series

Found by an independent tester, a model. Reproduction: `changelog-upgrade-retires-only-series`.

**Symptom.** On Base, `bcr policy upgrade` had nothing to add, and the next documented step retired `never-liquidated`. No wallet was `CLEAN` after the next
block.

**Cause.** Nothing checked for a successor.

**Fix.** `bcr series retire` refuses unless other active series continue all terms, with at least the same bond and window. It waits up to 10 s for them to be
swept. `--force` ends a series deliberately.

**Test.** `TestSeriesWithoutASuccessorIsRetiredOnlyByForce`.

**Cost.** A script that retires a series without a successor needs `--force`. The `RetireSeries` call itself is unchanged.
