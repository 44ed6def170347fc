# The CLI refused documented flags

**Found by.** Independent testers, which were models. Reproduction: `cli-refuses-documented-flags`.

**Symptom.** `--max-lag 1d`, and `--json` on `bcr certificate requirements` and `extract`, were usage errors.

**Cause.** `--max-lag` is a string because it accepts `off`, so it missed the common syntax of durations. Only `verify` defined `--json`.

**Fix.** `--max-lag` uses the parser of policy files, and `bcr certificate` defines `--json` for all its commands.

**Tests.** `TestMaxLagAcceptsDays` and `TestEveryCertificateCommandAcceptsJSON` in `cmd/bcr`.

**Cost.** None.

**Failed attempts.** None.
