# Each start wrote another copy of the retained log

Found by independent testers, which were models. Reproduction: `each-restart-rewrites-the-whole-log`.

**Symptom.** Ten idle restarts grew one replica's log from 66 to 735 MiB.

**Cause.** An opened log counted none of its entries as written, so the first record held all of them. Compaction also waited for 32 MiB
after the last durable state, and each clean shutdown moved that point.

**Fix.** An opened log counts its entries as written. A replica compacts once, 0.5 s after Raft starts, when it has heard which entries others need.

**Tests.** `TestRestartDoesNotWriteEntriesAgain` and `TestFrequentShutdownsDoNotPreventCompaction`.

**Cost.** None is known. No attempt failed.
