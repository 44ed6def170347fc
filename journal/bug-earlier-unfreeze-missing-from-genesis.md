# A published genesis file lacked the first of two unfreezes

**Found by:** an independent tester, which was a model.

**Symptom:** `bcr cluster unfreeze`, `bcr init hosts` and `bcr rotate` succeeded with such a file. With it, revoked evidence verified, and valid evidence did not.

**Cause:** The registry reported only its latest unfreeze, and any record of that epoch or a later one satisfied the check.

**Fix:** `ListSeries` lists every unfreeze, and `init hosts` and `rotate` require each. `cluster unfreeze` and `cluster remove` add those whose attestors the state has,
and exit 1 for another. So that this refusal can end, an unfreeze of an earlier release can now be repeated also after a second one: its keys must verify its epoch's
last checkpoint, if there is one.

**Tests:** `TestEveryUnfreezeReachesTheGenesisFile`, `TestUnfreezeOfEarlierRulesCanBeRepeatedAfterAnotherUnfreeze`.

**Reproductions:** `earlier-unfreeze-missing-from-genesis`.

**Cost:** One field in the API, and one more read in each of the two commands. An operator who has lost the arguments of such an unfreeze takes the keys from `GetCheckpoint`.

**Failed attempts:** None.
