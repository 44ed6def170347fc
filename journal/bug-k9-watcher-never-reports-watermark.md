# One watcher never reported a watermark under wide false claims (not reproduced)

**Found by.** One run of `BenchmarkWideFalseClaims` at a load average above 500. Its log was not kept: see [sweep-backpressure.md](sweep-backpressure.md).

**Attempt.** Seven runs of that benchmark, of 40 s each, on 4 cores that also ran busy loops and other tests. A monitor read the three designated watchers' watermarks five times a second.
It would have dumped the watchers' goroutines if one had stood for 20 s.

| Busy loops | Runs | Latest first watermark | Longest standing watermark | Longest finalization delay |
|---|---|---|---|---|
| 0 | 2 | 1.1 s | 1.3 s | 2.9 s |
| 16 | 3 | 3.3 s | 2.9 s | 8.1 s |
| 48 | 2 | 4.4 s | 5.3 s | 13.3 s |

**Result.** Every watcher reported in every run, so there is no dump, and the cause is unknown. The finalization delay grows with the load, and came near the 14.5 s
that was seen once without any watcher stalling. A watcher that reports nothing delays finalization, and passes no claim.

**Test.** None.
