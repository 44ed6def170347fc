# A block that takes longer than max_lag to claim ends CLEAN (partly fixed)

The project's own test of 20 large blocks found it on a saturated machine: see [split-blocks.md](split-blocks.md). It has no reproduction script.

**Symptom.** With 25,000 liquidations a second, the series fell over 10 s behind, and 352,001 wallets were `UNKNOWN` with `TAIL_UNCLAIMED`. No alert
was lost.

**Measurement.** `TestOneWatcherAndOneKeeperFollowLargeBlocks` ran on four cores beside busy loops, once in each setting, with a keeper that logged each step.
Its 20 blocks arrive within 20 s, and its seals are in order. Times are totals in seconds.

| Keeper | Busy loops | Result | Seals | Counts | Downloads of large blocks | Processor time of the keeper | Of the three replicas |
|---|---|---|---|---|---|---|---|
| Old | 0 | Passed | 10.8 | 3.2 | Not logged | 2.3 | 46 |
| Old | 8 | Passed | 15.3 | 4.9 | 20 | 1.3 | 29 |
| New | 8 | Passed | 9.9 | 3.9 | 20 | 1.1 | 26 |
| Old | 24 | Failed | 28.1 | 6.6 | 21 | 1.2 | 33 |
| New | 24 | Failed | 28.3 | 9.5 | 20 | 1.2 | 33 |

**Cause.** The replicas lacked processor time, and not the keeper, as had been inferred. The seals alone took longer than the blocks took to arrive.
The keeper had three defects of its own, which added to that:

- It sealed nothing until it had counted up to 4,096 blocks of a backlog, and lost all counts after any failure. So by the code, 256 blocks that took over 30 s
  to download could never be claimed.
- The registry refuses the short last claim of a range once newer checkpoints have outdated its end. The keeper then downloaded that block again. That
  cost one download of 21 here.
- That refusal made it unready, and it backed off.

**Fix.** The keeper claims each block as soon as all earlier ones are counted. It caches the counts by filter, height, registry epoch and attestor epoch.
An outdated end is no failure. The cost is up to about 40 MiB for the cache.

**Tests.** `TestBacklogIsClaimedBeforeAllOfItIsCounted`, `TestRefusedShortClaimRepeatsNoCount` and `TestCountIsNotReusedInAnotherEpoch` failed
before the fix. They do not depend on the machine's speed, and are in the common race run.

**Open.** `CLEAN` promises swept claims up to the head of `max_lag` ago, and the replicas verify each member of a claim. So for any processor there is
an event rate at which `UNKNOWN` is the only true answer. Sealing out of order would raise that limit on idle replicas, and not on saturated ones, so it
was not tried. `TestKnownIssueSlowlyClaimedBlockEndsClean` shows the limit on injected time.

For that reason the two real-time tests did not return to the common race run: the last row shows that they would fail there. They are unchanged, and CI runs
them in `go test ./...`, and alone under the race detector. A version that waits for each block would not check the rate, so it would be less strict. The race detector covers only their own process,
because the daemons are normal builds.

The [client's history reads](bug-client-repeats-history-reads.md) play no part, because a keeper makes none. On 8 cores, all processes of
`TestOneWatcherAndOneKeeperFollowLargeBlocks` took 66 and 66 CPU-seconds with v0.4.0, and 76 and 62 with 56d0c55.

Two limits come from reading the code, and were not tested. A keeper must download one block within 30 s. A packed block must fit a response
of 128 MiB, which holds about 290,000 events of the largest size.
