# A history lacked proven events during the migration from v0.3.0

**Found by.** Independent testers, which were models. Reproduction: `k8-history-lacks-members-during-migration`.

**Symptom.** Until the background migration reached a refuted claim, the history listed 2 of the wallet's 4 proven events.

**Cause.** Rules version 2 deletes the span of a refuted claim, and a history found a claim's earlier members only through its span.

**Fix.** While claims remain to be migrated, a history finds the wallet's deleted spans through the index of claims by address.

**Tests.** `TestHistoryHasTheMembersOfARefutedClaimBeforeItsMigration`.

**Cost.** During the migration, each page reads every unmigrated claim that names the address; not measured.

**Failed attempts.** None.
