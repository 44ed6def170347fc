# A retired series fails the keepers link

- **Found by:** an independent tester, which was a model, from the code.
- **Status:** open in two cases. In both, `bcr cluster status --require-clean` exits 1, and verdicts are right. A series that no keeper could ever bond is not affected:
  the link recovers after `bcr series retire --force`.

## A repair that no keeper can bond

- **Symptom:** a retired series loses a claim, and its bond exceeds the keepers' balances. They stay unready, even if another series covers those heights.
- **Cause:** no command ends the repairs of a retired series. A series with a lower bond does not replace it for every lender.
- **Remedy:** fund a keeper.
- **Test:** `TestKnownIssueUnfundedRepairOfRetiredSeriesFailsKeepersLink`.
- **Attempts:** none. A command that ends the repairs needs a new rule of the state machine.

## A forced retirement after a repaired loss

- **Symptom:** a series that once lost a claim, and regained it, is retired with `--force`. If the next series starts above its end, it has a `lost_height`.
- **Cause:** the state counts a series' losses, but does not record whether they preceded its retirement. That end therefore looks like a tail that was lost under v0.4.0.
- **Remedy:** lower the next series' first height, as `bcr series list` shows. No series covers the heights in between.
- **Test:** `TestKnownIssueRepairedSeriesHasLostHeightAfterForcedRetirement`.
- **Attempts:** none. Recording the end at each retirement changes the state's format.
