# Review of the tests changed from 83cf119 through f3c6d2b

A changed test must be as strict as before. A model that wrote none of these changes read each modification of an existing test,
workload or harness check. [The independent check](independent-check.md) covers the earlier ones. No test was deleted.

## Looser, with successors

| Change | What it no longer detected | Successor |
|---|---|---|
| `TestSeriesLifecycle` resends after `OUTCOME_UNKNOWN` | A replica that reports a lost race as unknown, without a failover | `TestLoserOfASeriesRangeIsRefusedAtItsFirstAttempt`, on injected time |
| `TestSealRateFollowsTheLeadingWatcher` measures only its last 50 s | A wrong rate in the first 50 s | The four earlier cases assert the rate over all 100 s again. The new case of 10 a second cannot: it admits 1,793 seals. |
| The harness caps its refuters' connections to each replica | A replica that fails under the connections of several. The checks are unchanged. | `TestOneReplicaDecidesTheRefutationsOfThree`: 6,300 concurrent refutations. On injected time, it checks outcomes and waits, but not CPU time. |
| The watcher's fixture runs on one processor (3a910a5) | Errors that need parallel goroutines | The limit applies only under the race detector, whose crash it avoids. |
| `TestLargeBlocksInterruptNoCleanAndLoseNoAlert` has three watchers and two keepers | A stall of one of them. Its keeper kill and audit are stricter. | `TestOneWatcherAndOneKeeperFollowLargeBlocks` is the earlier case of 20 blocks. Like that one, it runs processes in real time. |

## As strict or stricter

| Change | Judgment |
|---|---|
| The client's coalescing tests have no admission gate | As strict. They test the client, and the fake server keeps the gate's limit on a request's size. `TestConcurrentClaimsOfOneClientGetTheirOwnResults` passes through a real gate. |
| The verdict model seals renewals, and may start at rules version 2 | Stricter: the same oracle also sees groups and the migration. Each earlier action has a tenth of the steps instead of an eighth. |
| The monitor's model expects all reasons but four, not three | As strict. The fourth is the new `STREAM_BEHIND`. |
| Certificate tests accept any age through `MaxAge`, not a clock in 1970; their fakes have new methods | As strict |
| `policy.txtar` expects 78 terms; the explorer's tests expect a policy version | As strict; stricter |
| The examples wait for a head confirmation, and load the policy from the registry | As strict, with the same output |
| Power losses are sampled at one write in 25, not 100 | Stricter |
| `TestUnfundedAccountStoresNothing` leaves out the index of bodies (3a910a5) | As strict. A body is indexed only after it is in a measured file, and a funded claim now shows that the size responds. |
| The evidence quota test runs alone, and has 5 minutes to exhaust the transfer quota (3a910a5) | As strict. That wait is a precondition. |
| `PrepareClaim` just above the head expects `HEADERS_MISSING` | Stricter. `RANGE_NOT_ATTESTED` keeps a case, and the client's retry has one. |
| `claim_book.txtar` resumes with `--through-height` | As strict. It had assumed that no block arrives, and a later step tests the default height. |
| `bcr history` must exit with 4 if incomplete; a book's columns have fixed indexes; rules version 3 has a hash; the series lag is asserted | Stricter |
| The harness has a heap ballast; CI runs 8 packages at a time under the race detector, for up to 30 minutes | As strict. No assertion changed. |
| `test/blackbox` checks confirmations, split blocks, conclusive refusals and every proven event | Stricter. Its generator skips the matches that could exceed the member limit, and a sampled wallet with `STREAM_BEHIND` is still a violation. |
| `test/blackbox` drops a scope's second term if the two have 10,000 events or more together (0a3f9ab, after f3c6d2b) | As strict. No rule changed, and smaller scopes are the same. `runLargeClaim` still approaches the limit, and `internal/node` tests the refusal of 10,001 members. |
| `BenchmarkRefutationBurst` sends through one Connect client (d5b11a6, after f3c6d2b) | As strict: the same 8,400 refutations on 280 connections, and the same exact outcome counts. It no longer sets `MaxConnsPerHost`, but each connection is already open and uses 30 of its 1,000 streams. Its latencies include less client contention, so they are not comparable with earlier ones. |

## Product changes

The model also read 7708f41, db1361c, d94334f, b71f1bb and 57779f8. It found no data loss, data race, deadlock or difference between
replicas. 7708f41 had four defects, and each fix has a test that fails without it.

| Defect | Fix |
|---|---|
| The earlier verdicts of a `Multiplex` request counted against the `max_lag` of later ones. At 1 ms, 1,622 of 2,000 linearizable verdicts were `HEAD_UNCONFIRMED`. | All calls measure the lag from one time. |
| A large verdict blocked the later ones of its request. | Once a call has taken 10 ms, the later ones run concurrently. |
| A panic in one verdict failed the later ones. | Each call recovers by itself. |
| One designated watcher could have as many watermarks in the refutation queue as it had requests, and that queue bypasses backpressure. | A replica proposes one at a time for each watcher and kind. |
