# Backpressure from the sweep

The throttle fell to 200 seals a second at 1 s of lag. That was too slow for ordinary claims, and faster than watchers refute wide ones.
It now admits the measured sweep rate times a factor that falls with the lag. Designated watchers are unpaced backups, and a watcher
without a key defers unassigned claims when it is behind.

Single runs of `go test ./internal/watcher -run '^$' -bench . -benchtime 1x` on 32 shared cores. The target is 2 s.

| `WideFalseClaims` | Slowest refutation | Finalization delay |
|---|---|---|
| Proportional throttle, and a cache of hashed blocks in the source | 32.6 s | 32.5 s |
| The throttle also stays on for 5 s without a watermark while refutations commit | 8.0 s; 7.6 s | 7.9 s; 6.9 s |

The first version assumed that a watermark that stands for 1 s means dead watchers; busy ones look the same.

`GroupsOfNewFilters` has a slowest refutation of 0.48 s at threshold 0 and 0.40 s at threshold 2. The watcher changes were not measured separately.

The sweep rate first decayed during a stall, so a stall counted twice and seals were refused at 0.82 s of lag. Shortening the test's
stall was the wrong response. Decaying only when an admission is swept did not help, since a stalled sweep still passes a few.
The average now spans 2 s instead of 1 s, and the target lag is 1.1 s instead of 0.9 s, which delays refutations more when the sweep
is saturated. The figures above precede that change.

## Fewer proofs, and divided refutations

Single runs on 32 cores that other work shared, so the load average is given. They are only indicative.

| `WideFalseClaims` | Duration | Load average | Claims a second | Slowest refutation | Finalization delay |
|---|---|---|---|---|---|
| A refutation requests one proof, with `latest_only` | 120 s; 25 s | 70 | 557; 579 | 2.9 s; 2.4 s | 2.5 s; 1.8 s |
| Designated watchers also divide the queue | 25 s | 50 | 613 | 1.5 s | 1.0 s |
| The first throttle below | 120 s; 45 s | 380 | 480; 379 | 3.1 s; 2.3 s | 2.5 s; 1.7 s |
| Its rate does not jump under saturation | 45 s | 410 | 308 | 1.8 s | 1.6 s |
| The same | 45 s; 40 s; 22 s | 570 to 740 | 101; 231; 264 | 1.9 s; 3.4 s; 3.0 s | 14.5 s; 3.7 s; 3.0 s |
| Its rate jumps at a steady pace | 40 s | 350 | 233 | 7.1 s at the start, then 1.6 s | 6.8 s |
| It starts from a lag of 0.75 s (kept) | 120 s | 55 | 421 | 1.7 s | 1.6 s |

The 14.5 s was not explained. In the run after it, one watcher never reported a watermark, and its log was not kept; neither recurred.

With the kept code, at a load average of 55, `GroupsOfNewFilters` had a slowest refutation and a finalization delay of 1.4 s and 2.1 s at threshold 0, and 0.8 s and 1.0 s at threshold 2.

After `latest_only`, each of three watchers attempted 80% of the refutations, in the same order, and spent half of its CPU time listing heights.
Each claim now comes first in the queue of one designated watcher, and up to 500 ms later in the others'. Only the order changes, so an idle watcher waits
for nobody. One watcher's attempts fell to 52% of the claims.

## Detecting saturation

The throttle began at a lag of 0.5 s, which failed in both directions. Healthy watchers on separate machines lag by 0.5 to 0.7 s at 15,000 claims a second,
and after a step from idle the measured rate was near 0, so 1,000 to 4,000 a second were admitted for 4 s. And below 0.5 s everything was admitted, so under a real overload the lag oscillated.

The throttle now starts when the lag grows fast enough to reach 1.5 s and is above 0.75 s (0.5 s in the runs above, which throttled a delay that rose to 0.7 s), and for the next 5 s also bounds the unswept admissions. The longest lag in the steady state, simulated:

| Offered over sweep rate | 1.6 | 6 | 20 | 3, with a watermark that jumps |
|---|---|---|---|---|
| From a lag of 0.5 s | 1.76 s | 3.9 s | 10.8 s | Not run |
| Saturation, with a rate that always rises at once | Below 1.75 s | 1.4 s | 1.4 s | 3.1 s |
| Under saturation it rises at once only at a steady pace (kept) | Below 1.77 s | 1.4 s | 1.4 s | 1.7 s |

With a plain average under saturation, a delay that rises to 0.9 s with the load cost 5 s of seals. With the kept rule it costs about 1 s, and none at 0.7 s.

The cost is the first backlog. Until the lag shows its trend, which takes 0.75 to 1.5 s, a replica cannot tell slow watchers from distant ones and admits everything.
At twice the sweep rate that backlog stays under 2 s. At seven times, in the run of 40 s at a load average of 350, it took 7 s.

## Stopped designated watchers

In `watchers-faulty`, the designated watchers run for up to 0.5 s and then stop for up to 30 s. One run had a median seal of 613 ms, and an earlier commit 31 ms. That was no regression: the throttle had not changed, and the
pauses are random. Each time such a watcher advanced and stopped, the throttle stayed on for 5 s, because refutations kept committing, and it took them for what the watermark was waiting for.

| Option | Result |
|---|---|
| No throttle at sweep threshold 0 | Not built. There a false claim becomes final if its refuters are overloaded, so the throttle matters most. |
| **Only a refutation that commits over 750 ms after its seal counts** | Chosen. If the watermark waits for a backlog of refutations, the oldest of them are that slow. Prompt ones come from other watchers. |

Three replicas and 30 watchers, 28 of them faulty, at 400 claims a second for 25 s on the `small` chain. Each pair ran at the same time on four cores, without a violation.

| | Refusals | Seal p50, ms | Seal p99, ms | Slowest refutation, ms |
|---|---|---|---|---|
| Before | 9,448, 8,223, 9,187 | 100, 1,240, 51 | 5,234, 8,064, 5,649 | 785, 745, 683 |
| After | 1,641, 0, 643 | 43, 49, 33 | 777, 153, 414 | 846, 707, 338 |

Some refusals remain. I infer that they follow a watcher's return: it advances through its backlog, which looks like an overloaded one.
