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
(`TestKnownIssueExpiredTransferIsNotPruned`). Each fix contradicts another promise:

- A replica applies a refutation only after every earlier entry. A nearly full replica therefore either stores the others' writes, or stops at the first one
  and can accept no refutation either. Its reserve holds only if every replica refuses writes for its sake, and then one small disk stops a registry that must tolerate two failures.
- The record of a transfer is what answers a resend. Without it, a transfer that was applied gets `EXPIRED`, which tells a client with an unknown outcome that it may pay again.
  Pruning would also bound nothing, because the sender chooses the expiry. A limit on the expiry, or a fee, changes the released API.

[write-quotas.md](write-quotas.md) has the other rejected options.
