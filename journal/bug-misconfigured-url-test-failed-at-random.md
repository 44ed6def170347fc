# The test of misconfigured URLs failed at random

Found by CI.

**Symptom.** Under `-race`, `TestCallEndsAfterOneRoundOnlyIfEveryURLIsMisconfigured` got the certificate error of its first URL, and expected the 404 of its last.

**Cause.** A client loads the system's certificate authorities at its first TLS connection. On a busy machine that took over 500 ms, so the client left the
first URL as silent, as it should, and met its certificate in a second round. The test assumed that no timer fires. With `SSL_CERT_DIR` set to 40 copies of
the system's bundle, it failed 20 of 20 runs.

**Fix.** The test runs in simulated time, on the in-memory network, with the same assertions. So do seven other tests of `client/failover_test.go` that
assert an order, a count or the last error of attempts.

**Test.** With the same `SSL_CERT_DIR`, 20 of 20 runs pass. The eight tests pass 600 runs under `-race`, and fail for each of five mutants of `client/failover.go`.

**Cost.** None. The product is unchanged.
