# Concurrent scrapes waited for one readiness check each

**Found by:** an independent tester, which was a model.

**Symptom:** With a watcher's source paused, three scrapes took 5.8 s, 11.5 s and 17.3 s.

**Cause:** A scrape took the only control worker, and then evaluated `bcr_ready`, which calls other hosts. So no two scrapes could share a check.

**Fix:** A scrape checks readiness first, and then takes the worker. Two scrapes took 5.76 s each.

**Tests:** `TestConcurrentScrapesShareOneReadinessCheck`.

**Reproductions:** `slow-readiness-check-serializes-scrapes`.

**Cost:** None known.

**Failed attempts:** None.
