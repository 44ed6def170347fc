# A watcher or keeper exited if its index directory was missing

**Found by.** Independent testers, which were models. Reproductions: `daemons-exit-before-index-directory-exists`.

**Symptom.** Both exited with code 1 when they started before the index server that creates the directory.

**Cause.** Opening an index listed the directory at once, and a failure ended the daemon.

**Fix.** A missing directory is logged, and listed again by each query. Until it exists, queries fail with its name.

**Tests.** `TestIndexOpensBeforeItsWriterHasCreatedTheDirectory`.

**Cost.** A misspelled `--index` directory gives a warning and failing queries instead of an exit.

**Failed attempts.** None.
