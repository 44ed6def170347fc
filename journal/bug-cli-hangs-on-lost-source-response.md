# Commands hung on one lost response of their source

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `cli-hangs-on-lost-source-response`.
- **Symptom:** `bcr refute` and `bcr claim submit` printed nothing for 120 s, although the source answered later requests.
- **Cause:** `CallSources` repeats only failed calls and has no timeout. `bcr policy check` made its first call in the same way.
- **Fix:** `CallSourcesWithTimeout` repeats a call after 15 s and 30 s of silence, without canceling the first, and fails after 90 s.
- **Test:** `TestSourceCallEndsWithinItsTimeout`.
- **Cost:** a slow source does the same work up to three times, and a search that takes over 90 s fails.
- **Failed attempts:** none.
