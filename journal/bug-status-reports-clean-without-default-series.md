# The status reported CLEAN without a series of the default policy

**Found by:** an independent tester, which was a model.

**Symptom:** `bcr cluster status --require-clean` exited 0 while every default verdict was `UNKNOWN`.

**Cause:** The `keepers` link accepted any current series, whatever its filter.

**Fix:** The link fails unless the active, current series together have every term of the registry's version of `never-liquidated`.

**Tests:** `TestKeepersLinkFailsWithoutASeriesOfTheDefaultPolicy`.

**Reproductions:** `status-reports-clean-without-default-series`.

**Cost:** A registry that serves only other policies, on a chain with built-in ones, reports the link as failed.

**Failed attempts:** None.
