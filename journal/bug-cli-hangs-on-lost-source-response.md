# Commands hung on one lost response of their source

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `cli-hangs-on-lost-source-response`.
- **Symptom:** `bcr refute` and `bcr claim submit` printed nothing for 120 s, although the source answered later requests.
- **Cause:** `CallSources` repeats only failed calls and has no timeout. `bcr policy check` made its calls in the same way, and its index queries had no timeout either.
- **Fix:** `CallSourcesWithTimeout` repeats a call after 15 s and 30 s of silence, without canceling the first, and fails after 90 s. An index query of `bcr policy check` fails after a minute.
- **Test:** `TestSourceCallEndsWithinItsTimeout` and `TestCheckEndsIfAnyCallIsNotAnswered`.
- **Cost:** a slow source does the same work up to three times, and a search that takes over 90 s fails.
- **Failed attempts:** the first fix covered only the first call of `bcr policy check`.
