# A third party's true claims restarted a stream's search for ever

- **Found by:** an independent tester, which was a model.
- **Symptom:** beside 300,000 claims on a followed wallet, 40 true claims a second that listed a token transfer kept the book at `STREAM_BEHIND`.
- **Cause:** a stream abandoned a search after 100 ms if any followed wallet had a newly sealed member, and in any case after 3 s.
  The next attempt began again.
- **Fix:** a wallet whose search is slow moves to a queue of its own. Its search is a coroutine on a retained view, which each update continues
  for 100 ms, after events and quick searches. The result then advances to the current view as any cohort does. If later entries leave the
  verdict open, the stream reports the search's own verdict unless that is `CLEAN`.
- **Tests:** `TestSlowSearchEndsDespiteConstantClaimsWithUnrelatedEvents` fails without the fix.
  `TestSlowSearchReportsNoCleanThatALaterEntryEnded` guards the result of an older view.
- **Reproductions:** `third-party-claims-starve-verdict-stream`.
- **Cost:** a stream pins one snapshot of the database during a slow search. Speed was not measured.
- **What remains:** a refuted claim on the wallet needs a new search. If the slow searches of one stream take over 5 s, their wallets are
  `STREAM_BEHIND` until they end.
- **Failed attempts:** none.
