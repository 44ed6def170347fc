# A certificate rotation overwrote an unrelated key

**Found by:** an independent tester, which was a model.

**Symptom:** `bcr rotate certificates` replaced an attestor's signing key with a TLS key.

**Cause:** It derived `NAME.key` from `NAME.crt`, and never compared the two.

**Fix:** It refuses, before it writes anything, if such a file exists and is not the key of the certificate.

**Tests:** `TestCertificateRotationRefusesToOverwriteAnotherKey`.

**Reproductions:** `rotate-certificates-overwrites-unrelated-key`.

**Cost:** After a crash between the two renames of one pair, the operator must move that key away to repeat the step.

**Failed attempts:** None.
