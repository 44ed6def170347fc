# Stalls and slow recoveries under load (open)

The project's own load and fault tests found these, except the last, which independent testers found. Those were models. The
runs were not repeated unless their record or the section below says so. Three have [tests](#open-with-a-test). The others showed in long or heavily loaded runs, several only once.

| Condition | Symptom | Record |
|---|---|---|
| Wide false claims on a loaded machine | One finalization took 14.5 s, and one watcher never reported a watermark | [sweep-backpressure.md](sweep-backpressure.md) |
| Reading a decision feed of 7.2M claims | One feed was disconnected after 2 minutes | [apply-thread.md](apply-thread.md) |
| A leader kill at 12,000 claims a second or more | A seal took 12 s, and two runs took 100 and 240 s longer | [A later attempt](bug-k11-stalls-after-leader-kill.md) had such seals only above capacity |
| Load above capacity | Refused claims wait behind newer ones, and seals take 20 to 53 s | [apply-thread.md](apply-thread.md) |
| Quorum loss with pauses, power losses or slow uploads | `NO_QUORUM` after 3 to 14.5 s instead of 750 ms. In a later check, all but one of 1,027 slow refusals overlapped a fault of that replica or of the client's network. | [history-checker.md](history-checker.md) |
| A last upload attempt is queued | It does not fail over, and waits for up to 30 s | [admission.md](admission.md) |
| A load average of 200 to 350 | The challenge clock gained up to 752 ms, against a check of 500 ms. No window was short. | [Explained and fixed](bug-clock-gains-after-late-ticks.md) |
| Three of seven replicas cut off, and an overload from one address | Afterwards most requests still got no answer, once. The load generator was itself late. | |

The lagging reads that this page once listed are [explained and fixed](bug-l20-watchers-starve-decision-feed.md).

## Open, with a test

Each test runs on injected time. No fix was attempted.

| Case | Cause | Why it stays | Test |
|---|---|---|---|
| Late `NO_QUORUM` | A replica checks its quorum before an upload and while it is queued, but not while it arrives. On real processes, `admitted-upload-delays-no-quorum` had no answer 8 s after two of three replicas were killed. | An answer during an HTTP/1.1 upload closes the connection, so the sender may see an unknown outcome instead of a refusal. A short outage would also discard every upload in progress. | `TestKnownIssueAdmittedUploadDelaysNoQuorum` |
| A queued last attempt | The Go client has one attempt at a time, and asks the replica to keep the last one queued. | Leaving the queue gives up the position that keeps newer claims from starving this one. A fix needs concurrent attempts on several replicas. | `TestKnownIssueQueuedLastAttemptDoesNotFailOver` |
| Refused claims wait behind newer ones | A replica keeps nothing about a small claim that it has refused. | A position needs memory for each refused claim, or a new field in the API. | None: a claim now states its age (79bb7890) |

A paused replica, or one without power, cannot answer in time either.

## Attempts to repeat the overloads

Each is one run of real processes, with the cluster and its load on 4 cores.

| Case | Run | Result |
|---|---|---|
| No recovery from an overload | Three of seven replicas paused. For 15 s, 4,000 senders on one address resent claims with a deadline of 300 ms, and 32,641 attempts failed. | Not reproduced. A claim was sealed 16 ms after the load ended, and the next 100 took at most 8 ms each. |
| Late `NO_QUORUM` | A fourth replica paused after that, and the workload `quorum-loss` | Not reproduced: at most 753 and 765 ms. Slow uploads were not tried. |
| Refused claims wait behind newer ones | 9,000 and 22,000 empty claims offered a second | The slowest seals took 9 and 23 s, but no claim was refused, and all were sealed. So that was a backlog, and not this case. A replica still keeps no position for a refused small claim. |
| The same, for large claims | 200 senders on one host, and six quorum losses | Reproduced and [fixed](bug-repeated-quorum-loss-blocks-large-claims.md) |
| Steady readers are aborted | A bare socket | [Explained and fixed](bug-k25-steady-reader-aborted.md) |

Request headers, and the calls inside a `Multiplex` request, are parsed without an admission worker. One host sent 3,000 header fields, or 61 KB of calls, in each request, on
3,000 connections to each of three replicas. In 30 s the clock lost 1.6 and 0.1 s, no election followed, and every read of another host succeeded. Nothing was changed.

## Attempts on the path with packs

At fe857ecc, five replicas sealed 2,000 claims a second on four cores, which they nearly filled, and the leader was killed for 10 s. In three runs the slowest seal took 2.8, 0.9 and 2.6 s, and the slowest finalization 1.3, 1.4 and 3.4 s. No run took longer than the others.
In nine runs of 12,000 to 21,000 claims a second on a quiet machine, without a fault, no seal took over 1.1 s. With 10,000 borrowers on a host that withheld a quarter of the time, one took 5.5 s.
So the seal of 12 s did not recur. The wide false claims and the feed of 7.2M claims [followed later](#the-last-two-cases).

`host-faults` had once shown the clock at [85%](suspension.md), at a load average of 360. It ran at 97.5% through ten faults, at load averages of up to 160. The three runs above had 98.0, 97.7 and 90.9%, and ended at load averages of 60, 180 and 420.
So the clock follows the lack of processor time, which is a known issue of its own.

## The last two cases

Both ran at 51291f00, with the cluster and its load on four cores.

### The feed of 7.2M claims

The guess had been that the harness stopped reading while it grew a slice of 3 GB. Three replicas got `retained_claims` 7200000, all empty, and took 10 new claims a second. Each reader started at genesis, all at the same time.

| Reader | Result |
|---|---|
| One stream from each replica, without resumption | Each got all 14.4M decisions, in 279, 284 and 286 s. The longest wait for a message was 128 ms. |
| One that stops reading for 7, 15 or 40 s | Each was disconnected. |
| `FollowDecisions`, whose handler stops for 15 s | It resumed by itself, and got as many decisions. |

So the length of a feed drops no stream, and a reader's stall does, by the [documented](../docs/limits.md#requests-to-a-replica) limit of 5 s. That fits the guess, but the original reader's stall was never measured.
The case is closed. The original's memory limit of 2.5 GiB was not repeated.

### Wide false claims

The 14.5 s had occurred at a load average of 570 to 740 on 32 cores, or about 20 for each core. `BenchmarkWideFalseClaims` ran for 2 minutes beside busy loops on its cores:

| Beside it | Claims a second | Slowest refutation | Finalization delay |
|---|---|---|---|
| Nothing | 320 | 2.1 s | 1.8 s |
| Tests and the aging of a state, three runs | 252; 197; 245 | 3.3; 4.4; 3.8 s | 2.5; 4.2; 2.7 s |
| 6 loops for each core | 114 | 6.3 s | 6.7 s |
| 18 loops for each core | 53 | 14.4 s | **19.0 s** |

**It is reproduced, and the delay follows the lack of processor time.** No run had a wrong status or a claim that stayed open. One difference remains: the original run's slowest refutation took only 1.9 s, under a throttle that has since been replaced.

A delay of that size needs no stall. The throttle [cannot tell slow watchers from distant ones](sweep-backpressure.md#detecting-saturation) for the first 0.75 to 1.5 s, and admits everything meanwhile. On injected time, a surge of 3, 7 and 20 times
the sweep rate leaves a lag of 2.5, 5.5 and 15.3 s. I did not trace which share of the 19 s was that first backlog. It is now the known issue, with `TestKnownIssueSurgeIsAdmittedBeforeTheSweepLags`.
Throttling from a smaller lag would end it, but [was tried](sweep-backpressure.md#detecting-saturation), and slowed healthy clusters after every step of the load.
