# The challenge clock ran while the API's certificate was expired

Found by an independent tester, a model. Reproduction: `expired-tls-certificate-runs-clock`.

**Symptom.** The `--tls-certificate` of all replicas expired during a false claim's window. Every refutation failed its handshake, and with sweep threshold 0 the claim became `FINAL`.

**Cause.** The probe that tells whether a replica accepts refutations verifies no certificate.

**Fix.** It fails once a certificate of the chain that the listener serves has expired, or the cluster's authority that issued it. The `replicas` link names that certificate.

**Failed attempt.** The first fix checked only the leaf (`expired-chain-runs-clock`), and the status did not say why the clock had stopped.

**Tests.** `TestProbeFailsOnceTheCertificateHasExpired` and `TestProbeChecksTheExpiryOfTheChainAndOfItsAuthority` fail without the fix.

**Cost.** Nothing becomes final while a majority's certificates are expired by their own wall clocks. That holds also if those clocks are wrong, if a proxy ignores the expiry,
or if clients do not need the expired part of the chain (`unneeded-expired-certificate-stops-clock`).

**Open.** A replica cannot know which authorities its clients trust, nor tell a certificate that is not yet valid from its own wall clock being behind, which it must survive.
See `TestKnownIssueProbeAcceptsACertificateThatIsNotYetValid`.
