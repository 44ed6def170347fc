# The documented upgrade retired the only series

Found by an independent tester, a model. Reproduction: `changelog-upgrade-retires-only-series`.

**Symptom.** On Base, `bcr policy upgrade` had nothing to add, and the next documented step retired `never-liquidated`. No wallet was `CLEAN` after the next
block.

**Cause.** Nothing checked for a successor.

**Fix.** `bcr series retire` refuses unless other active series continue all terms, with at least the same bond and window. It waits up to 10 s for them to be
swept. `--force` ends a series deliberately.

**Test.** `TestSeriesWithoutASuccessorIsRetiredOnlyByForce`.

**Cost.** A script that retires a series without a successor needs `--force`. The `RetireSeries` call itself is unchanged.

**Failed attempt.** The first fix let any series without a claim be retired, and a waiting upgrade took a retired history series for a finished one
(`retired-history-lets-upgrade-end-clean`, from the retest; `TestUnfinishedHistoryIsNeitherRetiredNorTakenForCoverage`). It also accepted a successor whose window exceeds the default `max_age`.

**After a deep unfreeze.** The check also took a series that had lost all of its claims for one that never had any, and let it be retired. A later tester, also a model,
found that. `Series.retraction_count` now tells them apart (`TestSeriesThatLostAllClaimsIsRetiredOnlyIfAnotherCoversItsBlocks`).

A successor with a longer window must also leave `max_head_age` of the default `max_age` unused, because its blocks can be that old when they are claimed
(`TestSuccessorMustBecomeFinalWithinMaxAgeDespiteTheAgeOfTheHead`).

**Two commands at once.** A tester, also a model, suspected that two series could each be retired as the other's successor, and a test on running processes confirmed it. The command's id
now comes from a read before the check, so the registry refuses it after any other command of the operator, and the check is repeated (`TestConcurrentRetirementsKeepOneSeries`).
