# A clock over a year behind at `add-authority` retires the new authority (open)

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `clock-a-year-behind-retires-new-authority`.
- **Symptom:** every replica takes the new authority for retired, and the first one with a new certificate does not become ready. Restarting all replicas together repairs it. Nothing is lost.
- **Cause:** the [poll for retired authorities](bug-old-disk-image-trusts-retired-authority.md) orders them by date. A new authority is dated only after those that are valid on the operator's clock.
- **Failed attempt:** dating it after every predecessor. One wrong clock then made all later authorities invalid, which was worse.
- **Not tried:** refusing `add-authority` if no authority is valid on that clock.
- **Test:** `TestKnownIssueClockAYearBehindDatesNewAuthorityFirst`, which is expected to fail.
