# The end of an outage was lost if its row could not be written

**Found by.** Independent testers, which were models. Reproduction: `follow-never-reports-end-of-outage`.

**Symptom.** After a full disk and a restart, the output said that the book was `UNKNOWN` while every wallet was `CLEAN`.

**Cause.** The CLI and TypeScript removed the record of the outage before they reported its end. The opposite order would hide the next outage
instead.

**Fix.** The record has a third state, which is stored before each report. After a restart in that state, the CLI writes a start, and then the end
once every stream is current. TypeScript reports whichever state it finds first.

**Tests.** `TestLastOutageRowIsCurrentAfterAFailedWrite` in `cmd/internal/book`, and `typescript/test/follow.test.js`.

**Cost.** One more synced file for each report, and one more `UNKNOWN` row after such a crash. Existing cursor files stay valid.

**Failed attempts.** None.
