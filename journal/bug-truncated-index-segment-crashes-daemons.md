# An unreadable index page ended the process

**Found by.** Independent testers, which were models. Reproductions: `truncated-index-segment-crashes-daemons`.

**Symptom.** After a mapped segment was truncated, the source, the index server and the watcher died with SIGBUS.

**Cause.** The index read its mappings without `debug.SetPanicOnFault`.

**Fix.** Queries, merges, migrations and verifications run under `segment.CatchPageFaults`, which gives STORAGE_FAILURE and names the segment. An interrupted searcher
drops its unfinished batches before it is reused. A reader keeps the damaged segment until its file opens again, so the daemon stays unready until the repair.

**Tests.** internal/index/fault_test.go.

**Cost.** Two deferred calls for each segment of each stage of queries. Not measured.

**Failed attempts.** None.
