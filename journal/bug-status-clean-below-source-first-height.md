# Nothing said that the source starts too late for a default CLEAN

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `status-clean-below-source-first-height`.
- **Symptom:** with a source from height 19,000,000, the verdict told the borrower to claim the earlier blocks, which no claim can cover. The status named no cause.
- **Cause:** neither compared the policy's first height with the source's.
- **Fix:** the remedy and the `chain` link name `--first-height`.
- **Tests:** `TestRemedyForHeightsBelowTheSourceIsNotAClaim`, which fails without the fix, and `TestChainLinkNamesASourceThatStartsTooLateForTheDefaultPolicy`.
- **Cost:** none.
- **Rejected:** failing the link, or refusing the claim, as the reproduction expects. Such a source is a documented setup for lenders who set a first height or use later
  protocols. Their claims are useful, and their alerts would fire for ever.
- **Related, and unchanged:** a series of another policy that no keeper can bond fails the `keepers` link while default verdicts are `CLEAN` (`status-blocked-by-unfunded-secondary-series`).
  docs/monitoring.md requires every series to keep up, because that policy's `CLEAN` is blocked.
