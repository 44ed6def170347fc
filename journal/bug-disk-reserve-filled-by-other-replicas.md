# Other replicas' writes filled the reserve for refutations

It was a known issue, from a model's review of the write quotas. It has no reproduction script.

**Cause.** A replica checked only its own disk before it accepted a claim or a transfer, but every replica stores them. One replica
with a large disk could fill the reserves of a majority, after which no refutation commits.

**Fix.** Each replica asks the voters for their disk state four times a second. While any is nearly full, it accepts those writes
only if a reachable majority is not. So a majority always keeps its reserve. A nearly full replica also takes no new body, and
postpones its background copies.

**Tests.** `TestReplicaWithSpaceRefusesWritesThatWouldFillTheReserveOfAQuorum`, `TestNearlyFullReplicaStoresNoBodyUntilItHasSpace`.

**Cost.** Four small calls a second to each peer; not measured. The log can still fill a minority, which then counts as failed.
Refusing writes for its sake was rejected, because one small disk would stop the registry. Nothing is pruned, so many hosts still
multiply the quotas of transfers and evidence.

**Still open.** The log on a minority's disks (`TestKnownIssueLogUsesDiskReserveOfMinority`), and the growth of the state
(`TestKnownIssueExpiredTransferIsNotPruned`). Pruning was not attempted; [write-quotas.md](write-quotas.md) has the rejected options.
