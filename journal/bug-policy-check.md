# `bcr policy check` passed a wrong slot, and did not fail over

Found by an independent tester, a model. Reproductions: `policy-check-passes-filter-that-matches-nothing` and `policy-check-does-not-fail-over`.

**Symptom.** The command exited 0 for a policy whose only term named a slot without an address, so that every wallet is `CLEAN` under it. It exited 1 if its first
source held one shard, although the second held the whole index.

**Cause.** An index counts a term's events without regard to the slot, and the exit code tested only that count. The index client was bound to the source that answered first.

**Fix.** The command exits 2 unless some term's latest block has an address in the slot. Each term is counted at the first source that can.

**Tests.** `TestPolicyCheckReportsASlotWithoutAnAddress` and `TestCheckFailsOverFromASourceThatRefusesToCount`.

**Cost.** A correct policy also exits 2 if the latest block of each of its terms has only the zero address in the slot.
