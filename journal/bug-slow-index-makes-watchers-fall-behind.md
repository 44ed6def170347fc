# One slow index made a watcher fall behind without bound

Found by an independent tester, a model. Reproductions: `slow-fallback-source-finalizes-false-claim`, `distant-source-finalizes-false-claim` and `slow-second-index-ends-clean`.

**Symptom.** A watcher had a healthy first source or index, and a second that answered after 3 s. With sweep threshold 0, a false claim became `FINAL` and a
liquidated wallet `CLEAN`. With designated watchers, every verdict was `PENDING`. A sole source 150 ms away did the same at 10 claims a second.

**Cause.** A watcher counted one message of the feed at a time, and each count waited for every index. Only a timeout, at 5 s, paused an index.

**Fix.** Counts that have waited for 500 ms are merged, up to 2,048 claims, so the latency is paid once for all of them. A merged count is sized to take the slowest
index 1 s, or four times its latency. If an index fails it, it is discarded and pauses no index, unless that is down and refuses it at once. Another batch that fails slowly
is repeated in halves. Before, it was repeated whole, and could time out for ever.

**Failed attempts.**

- Sizing for the fastest index. The count timed out in an overloaded second one, which was paused although it alone had an event (`merged-count-pauses-honest-index`).
- Shrinking the limit whenever a count was slower. A varying latency defeated that (`varying-latency-collapses-merge-limit`).
- Growing it until a timeout. Such counts occupied an overloaded index (`merged-count-blocks-series-counts`, `abandoned-merged-count-pauses-honest-index`), an earlier
  error passed their claims (`merged-count-error-passes-false-claim`), and unrelated timeouts lowered the limit for good (`lost-responses-collapse-merge-ceiling`).
- Trusting one unmerged count. A failed one exempted its index from all merged counts (`one-failed-count-exempts-merged-counts`), and a slow one inflated them (`slow-count-inflates-merged-count`).
- Lowering the limit for 30 s after any error (`quick-errors-collapse-merge-ceiling`). Only a slow failure that the size explains does that now.
- Probing the index with one claim after it failed a merged count. The probe could wait behind that count, or reach only a dead shard (`probe-waits-behind-abandoned-count`,
  `dead-shard-exempts-live-shard`, `probe-doubles-delay-of-dead-index`, `failed-merged-count-repeats-without-end`).
- Halving a repeated batch only after the watcher's own timeout. A backlog that was merged during an outage then never passed a proxy's shorter one (`restart-leaves-oversized-repeated-count`).

**Rejected.** Skipping a slow index would lose the omissions that only it has. Concurrent counts would add load to an index that is slow from overload.

**Tests.** `TestWatcherKeepsUpWith...` and `TestBatchThatTimesOutIsCountedInParts` fail without the fix. `TestMergedCount...` guard the merge itself.

**Cost.** A merged count holds a watermark until all its claims are counted. Slow indexes still delay each claim, by about twice the sum of their latencies.
An index that needs over 1.25 s for one message of the feed, in proportion to its claims, loses 5 s to a timeout about every 30 s.

**Open.** An index that is too slow for the rate of claims, or that keeps failing slowly, still delays the others: `TestKnownIssueOverloadedIndexDelaysAllOthers`. The watcher cannot tell it from the only
correct one. A fix needs a backlog for each index.
In an overloaded index with one worker, merged counts of wallet claims can also delay the series' counts, and so end `CLEAN`, which unmerged ones did not
(`TestKnownIssueMergedCountsDelaySeriesCounts`; on running processes in about half of the runs). The fix stays, because without it a distant source sufficed for a wrong `CLEAN`.
