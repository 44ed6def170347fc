# A third party's true claims failed a verdict and its whole batch

- **Found by:** the project's own limits described it, and an independent tester, which was a model, showed it on running processes.
- **Symptom:** beside 985,000 open claims of a stranger, `bcr verdict` exited 1 for a `CLEAN` wallet, and for every book with it.
  Above half of that, `burn_if_refuted` could be too low.
- **Cause:** a search retained every span that it read, and failed at a limit. Once any later claim was final, it could not exclude a group of open claims.
- **Fix:** a search has bounded memory for any number of claims. It stops retaining children, turns depth-first when its heap of
  current spans is full, and evicts the upper half of its upcoming spans, which it reads again when it gets there. A path retains only the
  claims of its page. A group whose shortest window has not ended is not opened for a final claim.
- **Tests:** `TestVerdictIsTheSameWithMemoryForFewOfTheClaims`, `TestSpanLimitFailsNeitherACleanVerdictNorAStream` and
  `TestVerdictSkipsGroupsWhoseWindowsHaveNotEnded`. Each fails without the fix. The second had asserted the error.
- **Reproductions:** `k3-open-claims-exceed-verdict-limit`.
- **Cost:** one seek for each opened group with an open claim, and repeated reads past the memory limit. Neither was measured. No format changed.
- **What remains:** overlapping claims with different partial filters still cost time for each claim, and more if evictions repeat. Enough of
  them would outlast a caller's timeout. Spans that await the migration from v0.3.0 keep the memory limit.
- **Histories:** a page retained every claim with members that reached its heights, and was refused at the limit. It now also stops retaining children, and turns
  depth-first when its heap is full (`TestHistoryIsTheSameWithMemoryForFewOfTheClaims`). It may then read bodies that start after the page.
- **Failed attempts:** the first check of windows applied only to the final layer, so the swept layer still read every unswept claim.
- **Still open:** `TestKnownIssueMixedPartialFiltersCostTimeForEachClaim` counts the work of a search. The verdict is right, but slow. These designs were rejected by
  analysis, and none was built:
  - The union of a group's terms. It has no bounded size, and one claim in 16 with the missing term and a low bond defeats it.
  - Skipping or capping such claims. Partial filters can add up to the borrower's own coverage, so that would hide it.
  - A cache for each policy. Each restart and each new policy would still read every claim.
  - An index of spans by wallet and term. It would work, but writes up to 1,024 keys for a seal, and needs a new state format and a migration.
