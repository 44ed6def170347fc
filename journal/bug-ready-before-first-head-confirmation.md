# A replica that had just started blamed healthy sources

It was a known issue: `Example_lender` had failed in CI with `SOURCE_UNCONFIRMED`, and had gained a wait. It has no reproduction script.

**Cause.** A replica served verdicts as soon as it had a quorum, which can be before the first nonce has been answered.

**Fix.** Once it has caught up and has a checkpoint, its verdicts wait for the first confirmed head, for at most 2 s, and `/readyz`
fails meanwhile. Writes do not wait, so an outage of the attestors still stops no refutation.

**Tests.** `TestRestartedReplicaBlamesItsSourcesOnlyAfterTheyHadTimeToAnswer`. `Example_lender` [waits again](bug-client-tests-failed-after-a-stall.md), because a busy machine can exceed the 2 s.

**Cost.** With dead sources, verdicts are up to 2 s later, once after each start.
