# A frozen registry signed "at least two repayments" from a false chain

Found by an independent tester, a model, in [a check of summaries](promise-check-lookback-and-summaries.md).

**Symptom.** Attestors signed two chains, and the registry froze. `bcr history --policy repayments --at-least 2 --certificate` still gave `MET` and exit code 0, for two repayments
of the false chain. The certificate has no reason, so its verifier could not see the freeze. After the unfreeze the wallet had none, and the certificate still verified with the earlier genesis file.

**Cause.** A freeze only ended a summary's completeness, as it ends `CLEAN`. A verdict keeps `EVENTS_FOUND` then, which errs against the borrower. A lower bound needs no completeness, and errs in their favor.
The model test never read between a freeze and its unfreeze.

| Option | Outcome |
|---|---|
| `UNKNOWN` for the reason `FROZEN`, in each client | A certificate omits the reason, and a combined summary has only its first part's |
| A summary without tallies | A smaller count, which hides a liquidation from a sum |
| **The registry refuses with `REASON_FROZEN`** | As for a chain that cannot be read. Verdicts and the list of events still show the proven events. |

`TestFrozenRegistryGivesNoSummary` has the case.
