# One of two overlapping `set-limits` or `set-accounts` commands was undone

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `concurrent-set-limits-reverts-acknowledged`.
- **Symptom:** `set-limits --min-bond` and `set-limits --min-window` ran at once and both succeeded, but one change was lost in 24 of 40 pairs.
- **Cause:** the command reads the settings and sends all of them. Its id came from a later read, and after `SUPERSEDED` the client sent the
  same outdated settings under a new id.
- **Fix:** the id comes from the read that supplies the settings, and after `SUPERSEDED` the command reads them again.
- **Test:** `TestConcurrentCommandsKeepTheSettingsThatTheyDoNotName`.
- **Cost:** none.
- **Failed attempts:** none.
