# The Go client read a wallet's history twice for each claim

Found by the project's own [measurement of the fixes' cost](cost-of-the-fixes.md). Reproduction: the workload `end-to-end`.

**Symptom.** `end-to-end` ran at a quarter of v0.4.0's rate, with 9 times the replicas' CPU time for a claim. `capacity` was unchanged.

**Cause.** Only `end-to-end` calls `ClaimScope`. Two fixes each gave that call a read of the full `GetHistory`: [one before the source's
call](bug-client-signs-claim-omitting-held-event.md) and [one after it](bug-claim-omits-event-proven-during-source-call.md). The second made the first
redundant. `ClaimHistory` had both too, if the registry held events. For a range that the source splits, each claim also read the whole rest of the range.

**Fix.** The client reads the history once before each signature, over that claim's range. Only after an omission does it read the rest of the range,
and ask the sources again.

**Tests.** `TestClaimScopeReadsTheHistoryOfEachHeightOnce` failed before the fix. `TestOmissionInALaterClaimIsAFailureOfItsSource` guards the order of the checks.

**Measurement.** `end-to-end --duration 30s` ran once for each client, with all processes on 8 cores of a busy machine. So the figures compare only with each other.

| Client | Claims a second | Replicas' CPU time for a claim, µs |
|---|---|---|
| v0.4.0, with its replicas | 1,751 | 1,826 |
| Two reads (affccbf) | 893 | 4,701 |
| One read (this fix) | 1,119 | 3,641 |
| No read, as an experiment | 1,599 | 1,982 |

**Cost.** A source that omits an event is called once more, and the history is read once more.

**Open.** The one read is the cost of signing no claim that omits a proven event, and it is most of the loss. The state indexes only the last members of a claim on a wallet.
So each page of `GetHistory` decodes every distinct body that overlaps it, and the work grows with the wallet's claims. Anyone can add those. On one replica, a claim of
7,000 to 9,900 members took 37 ms as the wallet's first, and 690 ms after 30 such claims with distinct bodies. It took 1,250 ms before the fix, and v0.4.0 took 19 ms after 20.
`TestKnownIssueOverlappingClaimsSlowTheOmissionCheck` shows the growth.

No body can be skipped for lying within another claim's range, because that claim may be false. An index of every member would remove the growth, but it changes the state's
format and adds a write for each member. It was not tried.

**Failed attempts.** None.

The [proven set](proven-set.md) has since removed that read and its growth.
