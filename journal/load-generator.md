# Generating the load

## Problem

At capacity the generator shares 12 cores with 300 watchers and the source. It must offer 10,000 claims and 10,000 verdict
reads a second, about 1.5M members, and every core that it uses lowers the result.

## Choices

- **Prove and sign first.** A minute at that rate has 91M members, too many to hold. Each size class has a pool (20,000,
  400 and 50 sets), and a claim takes a pooled set under a new salt and a new range with the same events. A run of 480,000
  claims had 467,806 distinct scopes and 22,941 distinct member sets. The watchers' index lookups for non-empty claims are
  therefore warmer than with all-new data. Empty claims, 70% of all, are drawn afresh.
- **Zipf exponent 0.8 for the subjects of empty claims.** The chain's activity has exponent 1. With 1 for claims too, one
  wallet would submit about 5% of them; with 0.8 it submits 0.9%.
- **Sparse histories.** The first filter (4 tokens, sender only) had no two events in one transaction. Adding the recipient
  gave 3.2 members a block on the small chain, which shares proofs and flatters the result. The filter is now two terms,
  and denser histories than 1.95 a block are left out. The medium chain's longest ones have 1.3.

## What was tried

| Client | Result |
|---|---|
| Connect on `http.Transport` | 6.8 GB of heap at 5,000 claims/s once requests queued, since each held a copy of its proofs; `memmove` was 23% of the CPU |
| Proofs appended to the request body without a copy (8435443) | 1.9 to 2.1 GB and 2.6 to 2.8 cores at 7,000 claims/s |
| The same with 16,384 requests in flight instead of 4,096 (73113b2) | Ran out of file descriptors within 5 s of saturation. Reverted. |
| A pool that writes and reads on the caller's goroutine (ba281c3) | 0.66, 0.64 and 0.60 cores against 1.73, 1.26 and 1.48, alternately, at 2,000 claims/s with `GOMAXPROCS=2` on a busy machine. The older side also had the 16,384 limit, so its goroutines are part of the difference. |

The pool is now `internal/unary`, which also replaces connect-go: see [verdict-reads.md](verdict-reads.md).

## A wrong guess

The first quiet run showed the watchers at 8.4 cores. The guess was one `GetClaim` from every watcher for every false
claim. But the sweep feed already carries the refuted sequences; the watchers send those reads only when a refutation is
slower than their stagger, so saturation adds load.

## Sending at three times capacity

With 30,000 claims a second scheduled, the generator really sent 13,780, because the replicas held its 4,096 requests for
300 ms each. The report showed only the schedule. It now has `sent_claims_per_second` and `send_delay_ms`, and the fix is in the
replicas: see [admission.md](admission.md).

A schedule had 4,096 goroutines with a timer each. It now has one timer and reuses at most 64 idle goroutines. That change
was not measured by itself. Together with the client of [verdict-reads.md](verdict-reads.md), a claim and its verdict read went
from 330 µs of the generator's CPU (at 9,000/s) to 234 µs (at 10,000/s). System calls are about 40% of the rest.

The time outside the load has no single cause: in an 8 s run on a busy machine, 2.6 s for the scan, 5.7 s for proving and
signing, the 10 s window, and 5.7 s for reading back. It was left as it is.

## A run as built

1. The **oracle** scans the chain, including the blocks that appear during the run. It shares no index or matching code
   with the product.
2. The **plan** is drawn. Empty claims use `never-liquidated`, half over the full history and half as renewals. Other claims
   are cut from real histories. A false claim omits its first, last, middle or only event, or one in a member's transaction.
3. The **load** is open-loop: latency counts from the scheduled send time. Calls start at the replicas in turn, every attempt
   is recorded, and a write with an unknown outcome is resent for 2 minutes.
4. After the faults end and the claims settle, the harness reads the decision feed, the balances and a sample of the claims
   back from every replica.
5. The **checker** checks P1 to P6; that no false claim became final and no keeper bonded one (`sweep`); every verdict
   (`verdicts`); and that all replicas recovered and serve the same feed (`run`).

The **book** tests P6. The source liquidates a new wallet in two of every three blocks. Those wallets, some that were liquidated
earlier and some that never are each claim the clean part of their history once. Their default verdicts are read from every
replica: linearizable and stale, single and by batch, and a third with a `max_lag` of 1 s. A run fails unless a `CLEAN` turns to
`EVENTS_FOUND`, and unless every replica gives `CLEAN` again after the faults.
