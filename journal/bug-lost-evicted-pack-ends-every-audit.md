# A lost pack with evicted positions ended every audit

Five replicas had evicted the positions of 2,700 claims, and three packs were then removed from their archive. `bcr audit` exited with 1 at the first claim of those packs,
and so did each repetition. It listed no violation, and checked no later claim, balance or series. docs/backup.md promises exit code 2 and a violation for each unreadable body.

## Cause

The audit told an outage from a lost body by reading the claim again, with its positions. Those were always on the replica, until they were [derived from the body](state-eviction.md).
Both reads then failed alike, which looked like an outage.

## Fix

That second read omits the positions. If the positions are unavailable and the claim is not, the audit asks for the body, and reports its error. After the first unreadable body it asks in that order at once,
because each failed read of positions takes the client's whole timeout. An audit without a failure sends no further request. One that meets an outage now ends after three of the client's timeouts, instead of one.

`TestLostBodyWithEvictedPositionsIsAViolation` fails without the fix.
