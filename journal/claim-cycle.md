# The cycle of a closed-loop borrower

## Problem

`end-to-end` stopped at [8,600 to 8,900 claims a second](whole-book-on-one-machine.md#second-measurement) with 6 of 32 cores unused. Its 512 borrowers need a cycle of 51 ms for 10,000. I took that for a problem of timers and
serial round trips. It was mostly one of CPU time and run queues.

## Method

All runs are on virtual machines of 32 cores (AMD EPYC). In a first series the host withheld 130 to 370 core-seconds a minute, and equal settings gave 4,456 and 5,645 claims a second, which compared nothing.
So a build (2d672963) changed its settings every second, in turn, and counted each second for its setting. That gives seven to nine samples of each within one run. These runs had no kill and a window of 3 s,
and the [early omission check](#rejected-the-omission-check-before-the-proof).

## The waits of one cycle

| Step | Timers and round trips | Mean, ms |
|---|---|---|
| Proof | One request. I had taken it for [a batch](#batches-for-a-generated-source-client). | 4.6, beside the next |
| Omission check | The client's batch of 32; a read barrier of 6.7 ms; the batch's evaluation on one goroutine | 18.6 |
| Seal | The client's batch; its verification in turn; for 30%, the packer's interval and a pack on three disks; 13.5 ms from the proposal to apply, with the intervals of forwards and appends; 1 ms for other results | 28.8 |
| Verdict | The client's batch; a read barrier | 12.9 |

## Timers

| Setting; each includes the one above unless it says otherwise | Claims a second | Read barrier; proposal, ms |
|---|---|---|
| Unchanged | 8,144 | 6.7; 13.5 |
| The log's intervals never grow, and reads have none | 7,987 | 7.4; 12.9 |
| Appends every 1.5 ms, and forwards every 0.5 | 8,091 | 7.4; 11.7 |
| Packs every 2 ms, or a sixth of their latency | 8,341 | 7.2; 11.6 |
| The client's batches halved | 8,320 | 7.4; 11.9 |
| The second row with those batches | 8,520 | 7.3; 12.4 |
| The second row with batches 1.6 times as large | 7,790 | 6.4; 13.5 |

Only the smaller batches were kept, for replicas and not for sources. Shorter intervals gained 2% at most, and would add fsyncs and packs on separate machines. A read barrier takes 1.5 ms on a lightly loaded cluster, and here 7 with or without an interval.

## Run queues

The source and the generator each had 32 Go processors, and the watchers 30, for about 5, 5 and 3 cores of work. `/proc/PID/task/*/schedstat` showed that their threads waited for a core twice as long as they ran.

| Processors: generator; source; each watcher process; each replica | Claims a second | CPU µs a claim: generator; source; watchers; replicas | Wait for a core, µs a claim, all roles |
|---|---|---|---|
| 32; 32; 10; 6 | 8,547 | 592; 594; 366; 1,459 | 4,594 |
| 8; 32; 10; 6 | 8,807 | 498; 580; 366; 1,469 | 3,100 |
| **8; 8; 2; 6** | **9,490** | 470; 461; 305; 1,426 | 1,683 |
| 6; 6; 2; 6 | 8,916 | 485; 469; 316; 1,502 | 1,423 |
| 8; 8; 2; 4 | 8,358 | 513; 508; 322; 1,504 | 1,204 |
| 8; 8; 2; 10 | 9,402 | 489; 448; 285; 1,441 | 2,129 |
| 8; 8; 2; 6, and a read's result waits 1 ms for others in place of 10 | 9,359 | 481; 472; 307; 1,424 | 1,683 |

The harness now gives those shares to an unpinned workload with `prove_at_source`. Its own grows with its use of the cores, which many verdicts need. **This gain is in how one machine is divided, and does nothing on separate machines.**
`full-book` was not tried with it. A source or watcher that adapts its processors to its CPU time was not built: one that waits for page faults uses little, and would give up the threads that it needs.

## Result

The workload is unchanged, with its kill. The runs alternated on one chain, after up to 90 GiB of the machine's memory had been written once. No run had a violation. A third run of 82cd6bb5 did not fit in the time.

| Commit | Claims a second | Seal; verdict: p50, ms | Slowest refutation, ms | CPU µs a claim: replicas; source; generator; watchers | Cores | Wait for the host, core-seconds |
|---|---|---|---|---|---|---|
| 82cd6bb5 | 8,339 | 45; 12 | 184 | 1,416; 595; 550; 378 | 25.1 | 80 |
| 539d575f | 10,038 | 37; 10 | 151 | 1,323; 474; 446; 278 | 25.9 | 6 |
| 82cd6bb5 | 8,442 | 45; 12 | 188 | 1,411; 599; 549; 396 | 25.5 | 49 |
| 539d575f | 9,778 | 38; 10 | 249 | 1,360; 490; 454; 295 | 26.0 | 5 |
| 539d575f | 10,293 | 36; 10 | 274 | 1,302; 465; 443; 279 | 26.2 | 1 |

The median exceeds 10,000, without a margin, and one run does not. 539d575f also has cheaper proofs, seals and sweeps. No setting or overload used more than about 26 cores, so 12,000 a second need 2,170 µs a claim, against 2,490 to 2,600.
The replicas are half of that, and their profile is flat: peer connections take 13%, storing packs 10%, Raft and its log 10%, and the proven set 8%.

A second series, on another machine and after one warm-up of each, alternated 838f8c8a with v0.5.0: **9,967, 10,362 and 9,800** against 2,176, 2,395 and 2,314 (warm-ups: 9,467 and 1,916). No run had a violation.
So three of the six timed runs miss the target.

[A third series](whole-book-on-one-machine.md#third-measurement) alternated 3721534b, which has the changes below, with v0.5.0: **8,930, 7,238** and 10,665 against 2,043, 1,758 and 2,367.
The host withheld 9, 14 and 0% of the cores in the new code's runs. The last took 2,281 µs a claim. No run had a violation.

A fourth series ran 3721534b alone on another machine, with the chain in tmpfs and without a warm-up. No run had a violation.

| Claims a second | Seal; verdict: p50, ms | Slowest refutation, ms | CPU µs a claim: replicas; source; generator; watchers | Cores | Withheld by the host, % |
|---|---|---|---|---|---|
| 10,057 | 38; 9 | 256 | 1,383; 382; 383; 280 | 25.0 | 1.1 |
| 10,867 | 35; 8 | 170 | 1,275; 367; 373; 271 | 25.5 | 0.2 |
| 10,857 | 35; 8 | 168 | 1,275; 371; 376; 278 | 25.6 | 0.4 |

So 3721534b exceeds the target in four of its six runs: all those in which the host withheld at most 1.1%.

## Rejected: the omission check before the proof

A claim makes four calls of replicas, and the check after the proof is one. In 612a0f33 the plan listed the required members, and a claim without a plan read them beside its proof. An event can be
[proven during the source's call](bug-claim-omits-event-proven-during-source-call.md), so each wallet had a version that every proven event changed, and apply refused a seal with an outdated one.

- **It let the client sign such a claim.** I had counted on the refusal, and on gateways being trusted. A review showed that the signature did not cover the version, so whoever saw the request could have it sealed without one.
  The promise is that no client signs it. The check follows the proof again, and its test now fails if the claim is sent at all.
- It gained little on one machine. It hid a proof of 4.6 ms behind a check of 19. In the book below, it saved the replicas 7% of their bytes and reads, and its CPU time was within the noise. On separate machines it would have saved a read of about 55 ms.
- On busy wallets, a fifth of the large claims were refused, and their resends added a quarter to the uploads.

Not built: the version in the signed salt, which would make such a signature useless but not prevent it. [Proving first](#the-proof-before-the-plan) keeps the promise, and was built later.
The TypeScript client keeps the plan's list: its checks before and after the signature now take one call each, in place of two.

## Batches for a generated source client

A profile of the source under `end-to-end` had no call of `BatchPrepareClaims`. Only the results of `NewSources` made batches, and this workload passes a generated client, as `bcr demo` does. So each claim was an HTTP request,
although 95% have at most 100 members. `ClaimScope`, `ClaimHistory` and `ClaimBook` now batch a generated client too. A wrapper stays unbatched, since a batch would bypass its `PrepareClaim`.
**This gains nothing for the CLI or `full-book`,** which use `NewSources`. Using that in the harness would be less code, but would change the measurement and not the product.

A build (7ac88d35) changed its settings every 500 ms, in six runs of 34 s on 32 cores, without a kill and with a window of 3 s. The standard error of each rate is about 200. CPU time is the whole machine's, from `/proc/stat`.

| Setting; all but the first have the source's batches | Claims a second | Busy cores | CPU µs a claim |
|---|---|---|---|
| No batches of the source | 9,260 | 24.8 | 2,673 |
| **Batches of 32** | **10,084** | 24.5 | 2,430 |
| Batches of 14 | 9,998 | 24.5 | 2,453 |
| Batches of verdicts doubled | 9,976 | 24.1 | 2,414 |
| Batches of omission checks halved | 9,945 | 24.6 | 2,470 |
| Batches of seals halved; doubled | 10,026; 9,877 | 24.5; 24.0 | 2,447; 2,433 |
| Appends every 1 ms and forwards every 0.7; appends every 6 | 9,584; 9,691 | 24.3; 24.1 | 2,534; 2,488 |
| The log's intervals never grow | 10,042 | 24.2 | 2,405 |
| Packs every 1 ms; every 14 | 9,855; 9,919 | 24.3; 24.1 | 2,463; 2,427 |
| Read rounds at least 3 ms apart | 10,126 | 24.4 | 2,406 |

The source's batches gain 9%, and no other setting gains anything. Every row used about 24 cores, so the rate follows the CPU time and not the waits. I did not find why the other cores stay idle.
The whole runs, with all settings mixed, gave 8,518, 10,197, 9,998, 10,546, 10,457 and 10,632 a second, while their host withheld 97, 23, 20, 5, 2 and 4 core-seconds.

The unchanged workload then alternated on another machine, without a warm-up. Its host withheld so much that **the rates compare nothing, and none reaches 10,000.** No run had a violation. The new code is ccf6d986 before its last rebase.
It also has the client's new check of the members' root, which hashes most large claims of this workload.

| Commit | Claims a second | Wait for the host, core-seconds | CPU µs a claim: replicas; source; generator |
|---|---|---|---|
| 51291f00 | 8,152 | 161 | 1,506; 505; 489 |
| New | 8,534 | 235 | 1,458; 406; 417 |
| 51291f00 | 5,744 | 618 | 1,686; 559; 559 |
| New | 7,214 | 331 | 1,589; 439; 463 |
| 51291f00 | 9,040 | 81 | 1,360; 474; 460 |
| New | 8,004 | 201 | 1,515; 421; 441 |

| Other options | Result |
|---|---|
| The omission check decompresses into a reused buffer | Kept, and not timed. That allocation was 1.6% of the generator in a profile. |
| Huge pages for the Go heap (d0abc199); four busy cores, alternating | The replicas took 1,808, 1,928 and 1,808 µs against 1,956, 1,791 and 1,756. The generator took about a tenth less. Rejected: it needs 3 GiB of address space, and an operator can enable them for the host. |
| Profile-guided optimization | Not repeated after [three](request-path.md) [earlier](path-pacing.md) [trials](watcher-cost.md) |

190,000 claims into a run on four cores, the replicas' profile was still flat: the proven set 11%, storing packs 7%, the log and apply 7%, large proofs 6% and the omission check 5%. No call path within those exceeds 5%.

## The proof before the plan

A book of new wallets asked for a plan, a proof and a check, although each plan was the whole range. After 16 such plans in a row, `ClaimHistory` with a `ThroughHeight` proves that range first, and asks for a plan with the required members.
One other plan ends this, so a book of renewals wastes few proofs. Unlike the rejected design, it keeps both orders that a signature needs:

- **The required members are read after the source's call.** If one is missing, the proof is discarded, and the usual steps find the omission again and turn to the next source.
- **The epochs are read before it.** They are those of the earlier plans, and the proof is discarded if the new plan has others. Otherwise a proof from before an unfreeze could be bound to the epoch after it.

`book run` of 40,000 claims on 1M blocks, with 3 watchers and no kill, on four cores of a busy machine. The two alternated:

| | Replicas, µs a claim | Generator | Seal p50, ms | Claims a second |
|---|---|---|---|---|
| Before | 1,295; 1,207; 1,383 | 448; 413; 466 | 498; 440; 524 | 1,722; 1,870; 1,644 |
| After | 1,254; 1,207; 1,320 | 424; 404; 433 | 441; 432; 454 | 1,787; 1,841; 1,700 |

That is about 3% of the replicas and 5% of the generator, and both are within the spread. On separate machines it removes a read that took 58 ms, which I did not measure. The book's phase "plan" is then about 0, and "omission check" is the joint call.
`end-to-end` makes no plan.

## 100,000 verdicts a second beside claims

**Missed.** The target is a p99 of 50 ms. Each row is one run of 12 to 20 s.

| Generator | Claims; verdicts offered a second | Verdict: p50; p99, ms |
|---|---|---|
| Unchanged, on a host that withheld much | 7,000; 105,000 | 2,314; 4,295 |
| It keeps 100 ms of idle workers, each with its own context | The same | 297; 1,080, and 2,197; 4,109 |
| It also records a first attempt without a lock, and has 12 and 32 processors in turn | 5,900; 100,300 | 98; 845 |
| 539d575f, `verdicts-beside-claims.json` for 15 s | 6,300; 100,800 | 291; 1,225 |

In the first run of the second row, a replica held a verdict for 22 ms, and the generator's requests took 142 ms, as long as those to the source. So the queue is in the generator, which had 6,100 runnable goroutines. A verdict costs it about
55 µs, and the replicas about 28. With the claims that is 25 cores, which is about all that this machine gives. I did not find why the generator's threads then use only 8 or 9 cores; its mutex profile led to the changes in the table.
A generator on another machine was not tried.
