# A short quorum loss blocked a host's large claims

**Found by:** an independent tester, which was a model.

**Symptom:** After two of three replicas were paused for 2 s, 79 of 256 large claims were refused beyond the client's retry timeout.

**Cause:** The fault failed every body in progress, which put the quota of unsealed bodies in debt. The resends were refused, and a later seal refunded nothing.

**Fix:** A charged claim may be written twice more beyond the quota, and its seal refunds its charges. A replica that knows a majority to be
unresponsive writes no body, and charges nothing.

**Tests:** `TestResendsPassAnExhaustedQuotaAndTheirSealsRestoreIt`, `TestOnlyResendsThatWriteUseTheBoundedExemptions`.

**Reproductions:** `brief-quorum-loss-blocks-large-claims`.

**Cost:** In a lasting fault, a host's burst of unsealed bodies can be three times as large. All of it is charged, so the long-run rate is the same. A claim
that is abandoned, or sealed through another replica, gets no refund. Each seal takes one more lock; not measured.

**Rejected:** A cap on the debt, or no charge for the registry's faults. Either lets a host that overloads the body stores write without limit.
