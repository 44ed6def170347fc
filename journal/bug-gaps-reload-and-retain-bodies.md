# `GetGaps` loaded a body for each range, and retained it

Found by a model while it traced the [client's history reads](bug-client-repeats-history-reads.md). It has no reproduction script.

**Symptom.** On a replica with 8 cores, a wallet had 30 claims of 7,000 to 9,900 members with distinct bodies. Another host kept 1,500 calls of `GetGaps` in progress for 10 s.

| | v0.4.0 | Before the fix | After it |
|---|---|---|---|
| One call with 1 range, ms | 3 | 56 | 56 |
| One call with 16 ranges, ms | 1 | 765 | 64 |
| Peak resident memory with the 1,500 calls, GiB | 0.7 | 5.3 | 1.5 |
| Median verdict of a third host meanwhile, ms | 10 | 12 | 11 |

The scheduler divides the workers between hosts, so the calls took the idle processor time and starved nobody. Their memory had no such limit.

**Cause.** Since [an earlier fix](bug-client-signs-claim-omitting-held-event.md), `GetGaps` reads bodies for `proven_positions`. It searched each range separately. The events
that it kept aliased their bodies, so each call that waited for a worker held megabytes, while admission charges it 16 KiB. A page of `GetHistory` retained bodies in the same way.

**Fix.** One search covers all ranges, and skips the claims between them. It copies the events that it keeps.

**Tests.** `TestProvenPositionsLoadOnlyTheBodiesInTheRangesOnce` and `TestProvenPositionsRetainNoBodyDuringAYield` failed before the fix.
`TestProvenPositionsAreTheFirstOfTheHistoryInTheRanges` compares the result with the history.

**Cost.** One copy of each listed event that comes from a body. Not measured.

A call also [kept its worker during the fetch of a missing body](bug-body-fetch-holds-read-worker.md).

**Failed attempts.** None.
