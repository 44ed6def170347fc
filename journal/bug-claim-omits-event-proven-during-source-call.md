# The Go client signed a claim that omitted a newly proven event

Found by an independent tester, a model. Reproduction: `claim-omits-event-proven-during-source-call`.

**Symptom.** An event was proven while `bcr claim submit` waited for a source that omitted it. The claim was sealed and refuted.

**Cause.** The client read the proven events only before it called the source.

**Fix.** It reads them before each signature. After an omission it asks the sources again, and requires the event.

**Test.** `TestClaimHistoryChecksAnEventProvenDuringTheSourceCall`.

**Cost.** One more batched `GetGaps` for each claim of `ClaimHistory`, and a `GetHistory` if the registry holds events. The earlier read
was [redundant, and is removed](bug-client-repeats-history-reads.md).

**Failed attempts.** A `GetHistory` for every claim was correct, but is an unbatched bulk read for each wallet of a book.
