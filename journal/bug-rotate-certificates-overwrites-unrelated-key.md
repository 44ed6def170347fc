# A certificate rotation overwrote an unrelated key

**Found by:** an independent tester, which was a model.

**Symptom:** `bcr rotate certificates` replaced an attestor's signing key with a TLS key.

**Cause:** It derived `NAME.key` from `NAME.crt`, and never compared the two.

**Fix:** It refuses, before it writes anything, if such a file exists and is not the key of the certificate.

**Tests:** `TestCertificateRotationRefusesToOverwriteAnotherKey`.

**Reproductions:** `rotate-certificates-overwrites-unrelated-key`.

**Cost:** One temporary copy of each new certificate.

**Failed attempts:** The first fix took its own new key for an unrelated one after a kill between the two renames of a pair, as the retest found
(`killed-certificate-rotation-cannot-be-repeated`). A copy of the certificate, written before the key, identifies it; see `TestCertificateRotationResumesBetweenAKeyAndItsCertificate`.
