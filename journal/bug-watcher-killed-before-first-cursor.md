# A watcher without a usable cursor skipped settled claims

Found by independent testers, which were models. Reproductions: `watcher-killed-before-first-cursor`, `corrupt-cursor-skips-settled-claims`, `watcher-skips-settled-claims-after-restore`.

**Symptom.** A watcher was killed 7 s after its first start. Under sweep threshold 0 a false claim became final, and the restarted watcher never disproved it.

**Cause.** The first cursor was written after 10 s, and a start without one begins at the oldest open claim. Three more paths had the same effect: a damaged
file, a new registry epoch, and a failed write, which was not repeated until the position changed.

**Fix.** The first message of the feed writes the cursor, before the watcher is ready. A failed write is repeated. After a damaged file or a restore,
a watcher with `--data-dir` checks every claim from sequence 1, open ones first.

**Tests.** `TestCursorIsSavedWithTheFirstMessage`, `TestFailedCursorSaveIsRepeated`, `TestUnusableCursorSkipsNoSettledClaim`. Two cases of
`TestRestartResumesAtTheOldestUnresolvedClaim` expected the skip, and expect sequence 1 instead.

**Cost.** After a restore, each such watcher reads the whole sweep feed once, in the background; not measured.
