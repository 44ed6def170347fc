# `cluster remove` does not end while claims outrun a slow disk (open)

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `remove-never-ends-on-slow-disk-under-load`.
- **Symptom:** a needed replica took 100 ms to open a file, and 12 claims were sealed each second. `remove` did not end. Nothing is lost.
- **Cause:** the verification of the bodies follows the newest claim, and does not stop at the command's commit index.
- **Attempts:** none.
- **Test:** `TestKnownIssueVerificationFollowsNewClaims`, which is expected to fail.
