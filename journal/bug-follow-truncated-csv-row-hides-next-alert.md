# A truncated CSV row hid the next alert

**Found by.** Independent testers, which were models. Reproduction: `follow-truncated-csv-row-hides-next-alert`. They found the case of `>> FILE` by
reading the code.

**Symptom.** The disk filled inside a quoted cell. A CSV reader took the restarted follower's first row for the rest of that cell.

**Cause.** A restart ended the row with a line break, which does not end a quoted cell. Redirected standard output was neither repaired nor synced.

**Fix.** A restart scans the log, closes an open quote, and completes a truncated header. It only appends, because a consumer may hold an offset. With
`--cursor`, a redirected standard output is treated like `--output`.

**Tests.** `TestAlertIsReadableAfterATruncatedRow` in `cmd/bcr`.

**Cost.** A restart reads the whole log once, so it must be readable; not measured.

**Failed attempts.** None.
