# The challenge clock ran while the API's certificate was expired

Found by an independent tester, a model. Reproduction: `expired-tls-certificate-runs-clock`.

**Symptom.** The `--tls-certificate` of all replicas expired during a false claim's window. Every refutation failed its handshake, and with sweep threshold 0 the claim became `FINAL`.

**Cause.** The probe that tells whether a replica accepts refutations verifies no certificate.

**Fix.** It fails once the certificate that the listener serves has expired.

**Test.** `TestProbeFailsOnceTheCertificateHasExpired` fails without the fix.

**Cost.** Nothing becomes final while a majority's certificates are expired by their own wall clocks, also if those clocks are wrong, or if a proxy in front of them ignores the expiry.
A certificate that clients refuse for another reason, such as an unknown authority, is beyond the replica's knowledge.
