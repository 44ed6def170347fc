# A promoted watcher signed a watermark past claims that it never checked

Found by an independent tester, a model. Reproduction: `promoted-watcher-passes-deferred-claims`.

**Symptom.** A watcher that had fallen behind with `--payee` was restarted with `--key`. A false claim became final, and a liquidated wallet was `CLEAN`.

**Cause.** The cursor's `open_sequence` means "every earlier open claim has passed the first index" only if its writer had a key. Without one, a watcher
defers open claims, and passes others with any index. The same held for a key whose first index had changed.

**Fix.** The cursor file has a hash of the first index's name, if its writer had a key. A watcher with a key trusts `open_sequence` only if that hash is its own.
Otherwise it starts at the oldest open claim, and keeps its progress on settled ones.

**Tests.** `TestPromotedWatcherHoldsTheWatermarkAtClaimsThatItDeferred`, `TestWatermarkDoesNotRestOnAnEarlierFirstIndex`.

**Cost.** One more field in the file. Each designated watcher counts the open claims again at its first start after the upgrade; not measured.

**Failed attempts.** The first version of the test passed without the fix, because its index answered before a backlog could form.
