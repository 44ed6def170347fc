# A claim whose call ended during its body write was stored for free

An independent tester, a model, found it: `cancelled-claims-fill-disks-without-bond`. 203 requests with a timeout of about 15 ms stored
606 MiB on every replica. A review by a model found that concurrent resends of one claim each wrote its body.

**Cause.** The body writes outlived the request, but the seal did not, so no bond was locked. Only a stored refusal used the quota.

**Fix.**
- A seal that has begun to write continues for 5 s after its caller has left.
- Every other large body that is written and not sealed is charged to a quota of its host. That includes series claims.
- A replica writes one body at a time for a claim id, or for an account and a series, and checks the state again before each.

**Tests.** `TestClaimWhoseCallEndsDuringItsBodyWriteLocksItsBond`, `TestConcurrentClaimsThatLockOneBondWriteOneBody`,
`TestEveryUnsealedBodyIsChargedAndStopsOnlyLargeClaims`.

**Cost.** If a fault of the registry fails over 64 MiB of a host's bodies, its large claims wait a second for each further MiB.
The quota is separate from that of refusals so that its small claims do not. Speed was not measured. One claim that is sent to every
replica at once is still written once by each, for one bond.
