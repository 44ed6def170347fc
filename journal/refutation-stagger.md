# Which of 300 watchers refutes

## Problem

Every watcher sees every false claim within the same 20 ms. At 10,000 claims a second, 2% false, 300 attempts
of three calls each (read the claim, fetch the proof, refute) would be 180,000 calls a second, nine times the
real load. Watchers are not registered, so none knows how many others there are, and two of them must be enough
when 298 fail.

## Options

| Option | Result |
|---|---|
| A delay proportional to the rendezvous rank | Not built. With a 1 s range, the first of 300 waits 3 ms, but a lone watcher waits 500 ms on average, and 15 join during a 50 ms refutation. |
| Each watcher reads the claim after its delay | Not built: still 60,000 reads a second. The feed announces refuted sequences instead, so a late watcher makes no call. |
| Delay of 15 ms × log2(expected earlier watchers / 2)², with the number of watchers estimated from the own share of wins | 13.4 proofs a claim from a cold start, with 10 ms commits. |
| The same, and one slot for the refutations for which a watcher is not among the first eight (741c624) | 13.2 with 10 ms commits, and 39.4 with 1 s commits. |
| Each replica assigns a claim to the first subscriber that it sends it to. All others are backups, with a delay of 150 to 750 ms and one slot (b35ba6e) | 1.0 with 10 ms commits, and 6.4 with 1 s commits. Kept. |

The figures are from `go test -v -run FewOf300 ./internal/watcher`: 300 watchers, 100 false claims in 0.5 s, a
simulated clock and one replica. The estimating options include the time in which the estimate rises from its initial 32.

With five replicas at 8,000 claims/s, assignment lowered the `Refute` calls for each false claim from 6.8 to 4.5, and they stayed
at 4.5 when 12,600 claims/s saturated the cluster. Assigning on fewer replicas was not built then: five independent attempts shorten
the tail, and survive a failed replica without a backup's delay. [sweep-feed.md](sweep-feed.md) has the latencies.

On a busy machine, `watchers-faulty.json` had a median detection of 18 ms and a maximum of 514 ms. In
`watchers-stalled.json`, the slowest refutation came 41.8 s after its seal, with a stall of 40 s.

## What went wrong

We assumed that refutations stay fast. On a saturated cluster they did not: once one took longer than the 735 ms
of the longest delay, every watcher joined, and that load slowed the next one. A profile of a watcher process in
that state showed 19% of its CPU in disputes and another 8% dialing connections for them. One backup slot makes
the loop closed: 300 watchers have at most 300 backup attempts in flight, however slow the cluster is. A backup
that wins doubles its slots and halves its delay, so the survivors of a mass failure soon keep up.

That was not enough. Up to eight primary watchers for each claim had no such bound, a waiting dispute kept its goroutine after
the claim was refuted, and a watcher that reconnected was told of no refutations, so it read every false claim. Now an announced
refutation ends the wait, and a stream that catches up lists refutations too.

A backup first computed its share of the slots when its dispute started. A burst, such as the backlog after a restart, was thus
queued at a concurrency of 1 and stayed serial whatever it won: 56 of 1,000 refutations in 3 s, with 50 ms commits on the
simulated clock. With the share computed at the head of the queue, all 1,000 commit in that time.

A review found two ways to a wrong watermark, both fixed with tests:

- With several indexes, any one could pass a claim. While a designated watcher's own index was 20 ms behind the
  head, the source's index decided alone. Now only the first index passes claims for a watcher that signs.
- After an unfreeze an index could still hold the discarded fork. Counts now carry the index's attestor epoch.

The design calls a surplus that cannot be proven a faulty index. We do not: it looks the same as a source that
withholds the proof, so the watcher retries and holds its watermark.

## Backups as built

Each win shortens a backup's delay and raises
its concurrency, up to 32 refutations, so a few healthy watchers take over when the others fail. Without a quorum, a watcher
resends one refutation at a time, up to 15 s apart, and resumes when the feed does.

Busy feeds now assign each claim on two replicas: see [request-path.md](request-path.md).
