# A clock over a year behind at `add-authority` retired the new authority

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `clock-a-year-behind-retires-new-authority`. It signs the new certificate again with earlier dates, which undoes the fix, so it was rerun with `AddAuthority` itself on a clock 400 days behind.
- **Symptom:** every replica took the new authority for retired, and the first one with a new certificate did not become ready. Restarting all replicas together repaired it. Nothing was lost.
- **Cause:** the [poll for retired authorities](bug-old-disk-image-trusts-retired-authority.md) ordered them by `NotBefore`. That could follow only the predecessors that were valid on the operator's clock.
- **Failed attempt:** a `NotBefore` after that of every predecessor. One wrong clock then made all later authorities invalid, which was worse.
- **Rejected:** refusing `add-authority` if no authority is valid on that clock. A clock that is behind looks like an authority from a clock that was ahead, which could then not be replaced.
- **Fix:** replicas order the authorities by `NotAfter`, and a new one expires at least two days after every predecessor. A later expiry makes no certificate invalid.
  Two authorities that expire within two days are of an earlier release, and are ordered by `NotBefore`.
- **Failed attempt:** ordering by `NotAfter` alone. The releases added ten years in local time, which can reverse two authorities of one hour (`release-authorities-reversed-by-expiry`).
- **Tests:** `TestOrderOfAuthoritiesDoesNotDependOnTheClockAtTheirCreation`, `TestAuthoritiesOfAnEarlierReleaseKeepTheOrderOfTheirCreation` and `TestAddedAuthorityIsValidAndExpiresAfterEachPredecessor`.
- **Cost:** after a clock that was ahead, later authorities are valid for more than ten years. The certificates that they issue are not.
