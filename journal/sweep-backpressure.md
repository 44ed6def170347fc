# Backpressure from the sweep

The throttle fell to 200 seals a second at 1 s of lag. That was too slow for ordinary claims, and faster than watchers refute wide ones.
It now admits the measured sweep rate times a factor that falls with the lag. Designated watchers are unpaced backups, and a watcher
without a key defers unassigned claims when it is behind.

Single runs of `go test ./internal/watcher -run '^$' -bench . -benchtime 1x` on 32 shared cores. The target is 2 s.

| `WideFalseClaims` | Slowest refutation | Finalization delay |
|---|---|---|
| Proportional throttle, and a cache of hashed blocks in the source | 32.6 s | 32.5 s |
| The throttle also stays on for 5 s without a watermark while refutations commit | 8.0 s; 7.6 s | 7.9 s; 6.9 s |

The first version assumed that a watermark that stands for 1 s means dead watchers; busy ones look the same. The remaining miss is
not profiled. A source accepts `latest_only`, but watchers still request one proof for each term.

`GroupsOfNewFilters` has a slowest refutation of 0.48 s at threshold 0 and 0.40 s at threshold 2. The watcher changes were not measured separately.

The sweep rate first decayed during a stall, so a stall counted twice and seals were refused at 0.82 s of lag. Shortening the test's
stall was the wrong response. Decaying only when an admission is swept did not help, since a stalled sweep still passes a few.
The average now spans 2 s instead of 1 s, and the target lag is 1.1 s instead of 0.9 s, which delays refutations more when the sweep
is saturated. The figures above precede that change.
