# A gap in a retired series was never repaired

Found by an independent tester, a model. Reproduction: `k18-retired-history-series-gap`.

**Symptom.** Late evidence against a retired history series ended `CLEAN` for unrelated wallets.

**Cause.** The registry accepted no claim for a retired series, and keepers skipped it, although verdicts still relied on it.

**Fix.** From rules version 4, a retired series that loses coverage records where it ended, and accepts claims for its gaps up to there.
`Series.accepts_repairs` tells the keepers.

**Test.** `TestRetiredSeriesRegainsItsLostCoverageAndNoMore`.

**Cost.** One field in the state and one in the API. A gap that an earlier release left still needs `bcr series add --first-height 0`, because that release did
not record the series' end.

**A lost tail.** For the same reason, a retired series whose last claims such a release had removed showed no gap, and the upgrade step seemed not to apply. Wallets stayed
`UNKNOWN`. A later tester, also a model, suspected it, and an unfreeze under v0.4.0 reproduced it. `bcr series list` now names a retired series that has lost coverage
and ends below its successors. At first only its text did, while `--json` showed nothing and `bcr cluster status --require-clean` exited 0, also for a listed gap of such a series.
The registry now reports either as `Series.lost_height`, which fails the `keepers` link (`TestLostHeightOfARetiredSeriesIsReportedUntilItsSuccessorCoversIt`,
`TestKeepersLinkFailsWhileARetiredSeriesHasALostHeight`).

A second loss after the upgrade at first hid the `lost_height` (`second-loss-hides-lost-height`). A series that accepts repairs now counts only up to the end of those
(`TestLaterLossDoesNotHideALostHeight`).

**Several retired series.** A later tester, also a model, suspected `lost_height` there, and a test of the state machine confirmed three errors. Two series with the same gap each counted
as the other's replacement. A predecessor that covered the first lost height hid the rest of a lost tail. A gap that two series covered together was reported. The search now follows
each term through the heights that the other series have (`TestLostHeightAmongSeveralRetiredSeries`). It changes no state, and its cost was not measured.
