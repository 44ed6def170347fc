# Independent check

The harness shares its encodings and client with the product, so one bug could affect both and go unseen.
`test/blackbox` was written by a model that read the five promises, the docs, the proto files and `bcr --help`, and none
of the product's Go code. It has its own event decoder, Merkle trees, multiproofs, filter encoding and EIP-712 digests,
all from `docs/formats.md`. Ground truth is the source's latest 1,000 blocks; refutation proofs come from the source.

```sh
go run ./test/blackbox -genesis cluster/genesis.json -source SOURCE_URL -key cluster/funded.key -duration 100s -seed 11
```

The cluster needs `--min-window 1s` and a keeper, and the checker must reach every running replica. Faults come from outside.
Requests go over gRPC, and over Connect with protobuf and JSON on HTTP/1.1 and HTTP/2. The history stays in memory: a 60 s run
(seed 31) held 487 MiB of live heap.

## Promises listed

`test/blackbox/report.go` has these 48 rules, and [18 later ones](#p6-certificates-and-monitoring). A unit test makes each one fail on a tampered history.

| Promise | Checked consequences |
|---|---|
| P1 | An acknowledged seal is in the feed at its commit index. Its digest, sequence, checkpoint and members never change. Bodies, positions and absence proofs are those of its members. Every replica serves it at the end. |
| P2 | An acknowledged refutation is the settlement, and a valid one loses only to an earlier settlement. A final claim had its whole window, on the clock and in real time outside outages. The clock gains at most 500 ms. With designated watchers no false claim is final, and their watermarks have passed every final claim. |
| P3 | Each transfer, seal and settlement applies once. Each bond settles, with the right split. No overdraft. Balances, supply and refusals for funds equal a replay of the feed. |
| P4 | Forged claims, transfers, refutations, evidence, checkpoints and conflicts are refused, as are requests that have expired or name another registry or epoch. A claim's checkpoint has the threshold of valid attestations. Members and omissions are source events in scope. |
| P5 | Feeds agree and resume without gap or repeat. Sweep records equal the seals and skip no open claim. Statuses, claim counts, lists, verdicts (single and batched) and gaps equal the replay, and the claims that a verdict names cover its range. Each consistency level holds, and no replica's reads go back, even on an old disk. Acknowledged writes are in the feed and refused ones are not. Errors have a reason. A responsive replica answers every request, and a ready one causes no transport error. |

## Runs

Each run had 100 s of load at 50 scenarios a second, on one busy 32-core machine. A script outside the repository injected
one fault at a time: SIGKILL of the leader, a minority, a majority or all; SIGSTOP of the leader, a majority, all, the
source or the watchers; SIGTERM; a crash loop; an empty disk on a minority that includes the leader; and an old disk,
half of the time with a restart of every replica. Runs with threshold 0 had no watchers, so that refutations sent at the
deadline raced finality. At commit `783d77b`:

| Replicas | Threshold | TLS | Seed | Faults | Outage | Claims | Checks | Violations |
|---|---|---|---|---|---|---|---|---|
| 5 | 0 | no | 11 | 22 | 20.5 s | 2,888 | 334,044 | 0 |
| 5 | 2 | yes | 12 | 17 | 14.8 s | 2,902 | 327,136 | 0 |
| 7 | 0 | yes | 13 | 17 | 13.0 s | 2,899 | 419,491 | 0 |
| 7 | 2 | no | 14 | 20 | 17.7 s | 2,914 | 408,049 | 0 |

These runs had no power loss, partition, disk error or membership change, and only the first 32 rules.

## Runs during the speed work

The RPC layer, verdicts, the sweep feed and admission were being rewritten, so the checker gained 12 rules, four protocols, the
built-in policy and `through_timestamp`. Each run had 60 s of load and the faults above except the crash loop and pauses of the source
and watchers, which were killed instead. The machine was busy.

| Product | Replicas | Threshold | TLS | Seed | Faults | Outage | Claims | Checks | Violations |
|---|---|---|---|---|---|---|---|---|---|
| `fcae330` | 5 | 2 | no | 31 | 15 | 6.2 s | 2,111 | 432,559 | 0 |
| `fcae330` | 5 | 0 | no | 32 | 17 | 3.8 s | 1,990 | 381,633 | 0 |
| `2cb3504` | 7 | 2 | yes | 33 | 13 | 5.7 s | 2,001 | 455,809 | 0 |
| `0b4a846` | 5 | 0 | yes | 34 | 16 | 5.4 s | 2,104 | 438,171 | 0 |
| `3319fcd` | 5 | 2 | no | 35 | 15 | 3.7 s | 2,030 | 413,009 | 0 |
| `ed06372` | 5 | 2 | no | 36 | 18 | 7.3 s | 2,129 | 484,579 | 0 |
| `ed06372` | 7 | 0 | yes | 37 | 14 | 11.5 s | 2,061 | 514,805 | 0 |
| `815eaa3` | 5 | 2 | no | 38 | 19 | 5.0 s | 2,139 | 505,491 | 0 |
| `815eaa3` | 7 | 0 | yes | 39 | 14 | 5.1 s | 2,004 | 532,158 | 0 |

From seed 34 on, a transport error needs a fault to explain it; before, a malformed response would have passed as a lost request.
From seed 36 on, verdicts also use the fast form of `docs/api.md`. From seed 38 on, they come in bursts of 48 around a seal, and a CPU
profile of that run's replicas shows that they reach the separate server path.

Not checked: freezes, restores, the sweep feed's message intervals, and that a replica assigns a record to only one subscriber. The
built-in filter is taken from the source. 50 scenarios a second do not overload admission.

## Bodies, checkpoints and authorization

Another model, which had not read the product's Go code either, compared the API with the rules. It added:

| Unchecked until then | Check |
|---|---|
| `GetBody` | Decoded from `docs/formats.md`; every replica serves every body at the end |
| `GetClaim` by sequence; `ListClaims` by account, status and `from_sequence` | Equal to the replay |
| `GetRegistry`'s counts and watermarks | Equal to the replay; the threshold has passed every final claim |
| `GetCheckpoint` | The claim's checkpoint, with the threshold of distinct Ed25519 signatures |
| Forged transfers, checkpoints and conflicts; expiry, wrong registry and wrong epoch | Refused, and no such claim or transfer reaches the feed |

A 60 s run at `bba9d18` (5 replicas, threshold 2, seed 41) had 13 faults: SIGKILL of 1, 2, 3 or 5 replicas, twice with an empty disk.
It sealed 2,180 claims, with 4.4 s of outage, and made 608,630 checks without a violation. The unit tests' history was recorded again,
because the old one lacked these calls.

Still not checked: `AdminService`, rotations, forged watermarks, `member_index` in errors, and bodies that v0.1.0 stored. The new rules
assume that the attestors and designated watchers do not change.

## On separate machines

The product code of 97d60db, five replicas on their own machines, and the checker on a sixth. Neither run had a violation.

| Sweep threshold | Load | Claims | Faults | Checks |
|---|---|---|---|---|
| 2, with watchers | 5 min | 9,110 | 23: power loss of one replica and of all, full and one-way partitions, pauses, slow disks | 1,085,508 |
| 0, without watchers | 4 min | 7,264 | 24: power loss of one replica and of all, quorum loss, empty disks | 871,896 |

After the speed work, the extended checker ran twice more at each threshold, for 5 minutes each. The faults were power loss of one
replica and of all, full and one-way partitions, quorum loss, pauses, slow disks, delay with packet loss and, in the last pair,
empty disks. No run had a violation.

| Commit | Sweep threshold | Claims | Faults during the load | Checks |
|---|---|---|---|---|
| 170c8cf | 2, with watchers | 10,794 | 22 | 3,964,007 |
| 170c8cf | 0, without watchers | 10,818 | 22 | 3,748,578 |
| 1b1f675 | 2, with watchers | 10,896 | 25 | 3,545,765 |
| 1b1f675 | 0, without watchers | 10,833 | 25 | 3,621,528 |

Between those commits, two models that had not written the code reviewed it. They found two wrong answers on paths that this
check does not take, and fixed each with a test that failed first:

- After an unfreeze revoked a claim's last match, another, false final claim could make the wallet `CLEAN` (60e64ce). We had known of
  the case, and wrongly believed that it gave only `UNKNOWN`.
- After an unrequested 1xx response from a proxy, the Go client's new connection pool returned the previous call's verdict (18d4d5d).

### With index format 3

At 7c1beb7, the checker, with all 48 rules, ran for 5 minutes in each row, against five replicas on their own
machines. No run had a violation.

| Sweep threshold | Seed | Faults | Claims | Checks |
|---|---|---|---|---|
| 2, with watchers | 71 | 26: power loss of one replica and of all, empty disks, full and one-way partitions, pauses, slow disks, delay with packet loss | 10,866 | 4,216,196 |
| 0, without watchers | 72 | The same | 10,867 | 3,918,483 |
| 2, with watchers | 81 | 17 outages, 120 s in all: three-way partitions, and a pause or power loss of every replica | 10,839 | 3,734,211 |
| 0, without watchers | 82 | The same | 10,904 | 3,526,128 |

### Memory caps and quotas

A model that had not written the code then tried the sources, index servers and attestors under a memory cap, which until then only
replicas had faced. Stalled clients crashed a source and an attestor: see [admission.md](admission.md). Another reviewed the new
[quotas](write-quotas.md), and found three ways in which they delayed honest requests.

bb8ab1a has those fixes. The unchanged checker ran for 5 minutes against five replicas on their own machines,
through 24 faults: power loss of one replica and of all, empty disks, two-way, three-way and one-way partitions, a pause, slow disks, and
delay with packet loss. Neither run had a violation. Its load is not designed to reach the quotas, which `internal/node` tests.

| Sweep threshold | Seed | Claims | Checks |
|---|---|---|---|
| 2, with watchers | 91 | 10,880 | 4,042,929 |
| 0, without watchers | 92 | 10,863 | 3,961,141 |

### The final code

Four models that had not written the code reviewed the [changes for slow links](admission.md#waiting-instead-of-refusing) in turn, with their own
clients, proxies and faults, because this checker sends no `Expect` header. None found a wrong answer, and each found a loss of availability.

ba9d23f is the final product code. The unchanged checker ran against five replicas on their own machines, without a violation. The first two runs took
5 minutes, with 27 faults: those above and SIGTERM, except that the seed drew no empty disk. So the other two, of 130 s, had four empty disks.

| Sweep threshold | Seed | Claims | Checks |
|---|---|---|---|
| 2, with watchers | 101 | 10,804 | 3,888,705 |
| 0, without watchers | 102 | 10,834 | 3,982,872 |
| 2, with watchers | 111 | 4,705 | 1,657,156 |
| 0, without watchers | 112 | 4,717 | 1,659,154 |

### Deployment

The deployment guide was followed on five other machines, from the release archive of ec1b5b2. Each booted Debian 12 with
systemd 252 in a container on the host's network, because the machines themselves have another init. All units started without
a restart. Five clients then submitted 946 claims with `bcr claim submit` during `systemctl restart` of each replica in turn (137
to 283 ms each) and one SIGKILL, and none failed. After a shutdown and boot of all five, the units came back by themselves and
`bcr audit` found every claim. The archive of bb8ab1a repeated this without the SIGKILL: 2,086 claims, none failed, and restarts of 116 to 148 ms.

## Findings

**Acknowledged evidence was lost (P5).** With the same seeds on earlier code, both runs with watchers failed: 197 of 865
and 205 of 868 acknowledged `SubmitEvidence` calls never reached the feed. The registry kept only the latest event for
each wallet and term. No verdict in those runs was wrong, so the first decision was to document that and check the weaker
contract. That was a mistake:

- With liquidations at heights 50 and 150, a refutation with 150 and acknowledged evidence for 50, an unfreeze with last
  good height 100 gave `UNKNOWN` instead of `EVENTS_FOUND`.
- A second model reviewed the replacement rule and found two holes that the original did not have.

The replacement was never committed. `ac965cc` stores every distinct omission, and the original rule now passes.

**The load generator had a bug.** It paired a subject below 2^96 with a data slot, which the registry refuses as
documented: 16 reported violations in the first four runs. The generator was fixed and the rule is unchanged. The same
review accepted that fix, and a stricter verdict rule.

**The new gap rules guessed at undocumented behavior.** Their first draft ended a gap under `through_timestamp` at the first block with
that timestamp, and reported 3,576 violations in a 20 s run. The registry extends the gap to the attested head, as it did before the
speed work, and the docs did not say either. They do now. The committed rules accept any end between those two heights, and are exact
otherwise.

**The docs, as a new user.** The demo and the commands for borrowers, lenders, policies, the API, watchers, the index,
membership, backup, restore, audit, EVM import, rotation and unfreeze all ran. Not run: the systemd deployment, a live EVM
endpoint and the browser pages. Bad input showed these defects, which `e3ecb45`,
`04b2b82`, `adb8446` and `ac965cc` followed up:

| Input | Result at the time |
|---|---|
| `--bond 01000` | Parsed as octal, and bonded 512 |
| `--output` naming the input book or a key file | Replaced it |
| `--wallet ""` | Bonded a claim about the key's own address |
| `cluster status` during a freeze | Showed only `ready` |
| `cluster remove` of an unknown id | Reported success |
| `sign-rotation` with a foreign key | Counted the signature |
| A transfer of 0, or to the zero address; a verdict with `--first-height` above `--through-height` | Accepted |

A second pass ran index download and verify, shards, and three separate attestors with crashes and a rotation. Their endpoint was a
local mock with 13 recorded mainnet blocks. It found:

| Input | Result at the time |
|---|---|
| `index download` into a directory with an unrelated `log.tail` | Deleted that file (fixed in `4180924`) |
| `bcr refute` with a source of another shard | Refused, although the docs said that it proves any omission |
| `index verify` on a segment with 4 overwritten bytes | Failed correctly, but gave two equal posting counts as the difference |
| Malformed JSON, or an unknown field | An error without the documented `ErrorDetail`; the docs now state the exception |
| SIGSTOP of a replica for 2 s | A few retryable `STORAGE_FAILURE` answers after it resumed, which blame the disk |

## Review of the tests changed after v0.2.0

A model that wrote none of the product compared the changed fault and overload tests with those of v0.2.0.

| Change | Judgment | Action |
|---|---|---|
| The decode queue's test no longer required waiting bodies to be refused within 1 s | Looser, and it hid a regression: all 98 waited without a timeout | e13aaf4 fixed the product and restored the assertion |
| Three tests of stored overdrafts were deleted | Storing one contradicts the design. But nothing tested a flood of them any more, nor `EXPIRED` for a transfer on a replica. | Added `TestFloodOfOverdraftsReachesNoLogAndWithholdsNoOtherAnswer` |
| The harness allows a seal after an unstored refusal for funds (seed 81) | The old rule contradicts the API. The seal must be later, and still needs an attempt that was not refused. | The advice for that error was to sign a new request, which could pay twice; corrected |
| The harness accepts `HISTORY_UNCLAIMED` under a replica's clock | A new rule; the one for past verdicts is as strict as before. It also accepts any `UNKNOWN` about the head. | `test/blackbox` requires a justification of each reason |
| Nine tests run in `synctest`, and two on memory disks | The same assertions, but injected time hides CPU contention, and "no quorum" stopped replicas instead of killing them. All 11 old versions passed once on the new code. | Added `TestQueuedUploadIsRefusedWhenAMajorityIsKilled` |
| Lateness tests became a worker probe's | The link from the probe to "accepting refutations" was untested | Added `TestProbeFailsWhileARefutationWouldWaitForAWorker` |
| A full listener's first host keeps half, plus or minus 1 | The exact form fails. The second host's half is still exact, and the new shares allow the difference. | |
| Unread responses: 20 for one host, 24 in all; no share for each connection | The same memory bound. Refusing a second host contradicts shares by host. | |
| A request that is alone in its budget may reserve more | Bounded by one request's limits | |
| `TestEmptyDiskIsRefilledFromStreamedSnapshot` caps log retention | The same assertion. The cap only ensures that the log cannot refill the disk. | |
| Index pages are verified after a read; a watcher's readiness needs a flowing feed | Stricter: they also catch damage after a first read, and a lost quorum | |
| The transfer quota's test stops after 64 refusals in all; higher bonds in workloads; `WaitForSettlement` ignores later claims | The same assertions. Bonds now grow with size, and keepers never stop claiming. | |
| Each refuter has its own client, and held requests run in a child process; `hostile-all-restarts` | The same load and assertions. The variant is added beside `hostile-all`, whose watchers stay down too long for any `CLEAN`. | The [failure of `refutation-bursts`](hostile-clients.md) on a saturated 8-core machine is explained, but not fixed |
| The browser tests were rewritten | Both fault tests keep their fault and assertions | |
| `test/blackbox` ran without keepers or a tail, and accepted v0.2.0's burn | Looser | Undone |

## P6, certificates and monitoring

The same model wrote 18 rules from the docs and the protobuf comments, before it read the code of verdicts, series or certificates.
Ground truth now includes the blocks that arrive during a run, and the bodies of other clients' claims.

| Promise | Checked consequences |
|---|---|
| P6 | No `CLEAN` wallet has an event on the chain through the head that any response had shown `max_lag` before the read, at any consistency. The required, final and swept heights and the reason equal the replay. An old head gives `UNKNOWN`. Every replica gives a current `CLEAN` at the end. |
| Series and keepers | A claim has its series' filter, bond and window, and overlaps no other. `ListSeries` equals the replay. Designated keepers omit nothing. The checker races them with empty claims, which are often false, and P1 to P5 apply to those. |
| Certificates | Its own EIP-712 digests and OpenZeppelin tree; canonical signatures of a majority; successions from genesis. The statement has the requested policy and the returned verdicts, and agrees with the chain. An altered or under-signed book is not merged. |
| Monitoring | Three subscribers resume every 7 s, two of them on other replicas after 1 or 2 s. After each current message, every wallet has its latest proven event, and no `CLEAN` breaks P6. No change repeats. Reasons equal the replay, for a sample of wallets. |
| Others | `GetHistory` equals the chain at exactly the final heights. `Multiplex` and compressed members, from the checker's own encoder and from the source, fall under the earlier rules. |

The feed shows no watermarks, so the swept height is bounded by the readings of `GetRegistry` around a verdict's commit index.

Each rule fails on a tampered history in the unit tests. Three bugs were also planted in the product, and run for 24 s with both
keepers paused for 18 s:

| Planted bug | Violations |
|---|---|
| A head counts for twice `max_lag` | 1,673 required heights, 75 certificates, 79 streamed verdicts, 2 of `CLEAN` against the chain |
| The stream ignores changes of one wallet in eight | 103 of 299 messages |
| `MergeBooks` ignores invalid signatures | 51 forgeries accepted |

Three first drafts guessed at undocumented behavior, and were corrected before any run on separate machines. With threshold 0, the 3 s
count from the start of the window, which can be 600 ms after the seal. A `HISTORY_UNCLAIMED` verdict also lists the gaps of its tail.
An old head gives `HEAD_TOO_OLD` only once a claim reaches it, and otherwise a reason about unclaimed heights.

The CI test failed once in six runs because of its own defect: a keeper's claim ended its wait for load, so it killed the leader before
the checker's probes had started. It now waits for a claim of the load.

### Upgraded from v0.2.0, on separate machines

Each run used 13 machines with TLS: five replicas, three designated watchers and two keepers with their own indexes, the source, and
one checker for each of two registries, of sweep thresholds 2 and 0. The chain had 3,000 wallets and four blocks a second.

v0.2.0 first served its own checker for 20 s. It was then upgraded by the changelog's steps, except the one for Prometheus, with three
claims open and one replica at a lower applied index. The first draft of those steps left the chain id out of the operator's copies of
genesis, so `bcr rotate signers` erased it. It also omitted the index servers and signing keys, and needed the relay's key before creating it.
17d01d9 fixed them.

The load, of 330 s, was `-blocks 100000 -wallets 4000`, under one fixed schedule of 42 faults:

| Process | Faults |
|---|---|
| Replicas | SIGKILL, SIGTERM and a 12 s pause of the leader; an empty disk, an old disk and a disk of v0.2.0; two additions and two removals, with a SIGKILL during the first; power loss of one and twice of all; a pause of all; two-way, three-way and one-way partitions; a slow disk; delay with packet loss |
| Watchers | Pauses of up to 14 s, SIGKILL and power loss of all; an empty and an old disk; a partition from the source |
| Keepers | SIGKILL, a pause and power loss of both; an empty index; a partition from the source |
| Source | SIGKILL for 12 s, a pause, power loss, an old disk, a partition from the replicas |

Each registry sealed about 15,000 claims of the load. The seeds were 202 and 200 in the first row, and then 212 and 210.

| Product | Violations at threshold 2 | At threshold 0 |
|---|---|---|
| 32314fd | 32 verdicts on an old head | 93 such verdicts |
| fcd4120 | 22 such verdicts | Unknown: the next run was started too early, and erased the report |
| adb06ab | One claim not read back | 736 verdicts with merged gaps |
| 69b7a7f, the final code | 0 | One claim not read back; 38 verdicts with merged gaps |
| 69b7a7f, with the checker of 1e04d15 | 0 in 6,761,662 checks | 0 in 7,007,829 checks |

**An old head gave `PENDING` instead of `UNKNOWN`**, if the required head was claimed but unswept and the latest one unclaimed. ff83a28 fixed that.

**The other two were defects of the checker**, as the fourth row's history showed; the third row's was already erased.

- The claim was acknowledged only to a duplicate, after the main attempt's unstored refusal, so the checker had never requested it.
  All five replicas served it when asked. The checker now reads back every acknowledged claim, and forbids a refusal after the seal.
- That batch had 38 verdicts with the documented `gaps_truncated`. Such gaps must now contain the exact ones.

No second model has reviewed these two corrections.

In the last row, the two registries together had 15,090 certificates, 1,346 streamed liquidations and 78 false series claims, and each had
36 s of outage. Afterwards `bcr audit` found no violation, a new certificate verified offline from genesis, and the feed still began with
the decisions that v0.2.0 had served.

Not checked: freezes, restores, skipped blocks, retired series, an EVM source, separate attestors, seven replicas, histories of several pages,
the stream's 1 s latency, and overload. In the first run, a keeper that lost a race reported itself not ready 5 to 9 times, briefly.

## Review of the tests changed after v0.3.0

A model that wrote none of the product compared the tests at 83cf119 with those of v0.3.0.

| Change | Judgment |
|---|---|
| `TestDecisionsDoNotDependOnTheIndexOfTheUpgrade` moves both states to rules version 3 at one entry | As strict for version 2. Looser for version 3: the migration of spans is compared only with itself. |
| `TestOneHostsLargeScansStarveNoOtherVerdict` and `TestHistoryPageReadsABoundedNumberOfClaims` went with the summary cache | Looser. Only the scheduler's own test showed that a long task yields. |
| The adaptive limiter's tests became those of a fixed limit | Five tested the deleted controller, and the overloading host's has a successor. That a stalled upload holds no slot has none. |
| The throttle's slowest watcher sweeps 50 claims a second instead of 10 | A stricter expectation on an easier input: at 10, the admitted rate is off by half. Its other tests are as strict. |
| Oversized blocks are split instead of skipped | Stricter, except that `bcr_series_lag_heights` lost its only assertion |
| Concurrent requests for omissions read a block once, not once for each member set | Stricter |
| Two simulations drop the leader's probe replies to force a fence | As strict. Without the drop, the crash loop still meets its limit on write gaps. |
| `ignoresInvariants` | Only two new tests set it: one with lying peers, and one across a restore |
| The geth test has no attestors | The same assertions on proofs. No test takes a real node's block to a signature any more. |
| `faults.json` has gateways | As strict: every other claim still goes directly to a replica |
| The closing-tick race runs on injected time; a history must equal the proven events | Stricter |
| The rejoin without an election | The argument holds. It needs a candidate's term on disk before it asks for votes, which Raft does not ensure with asynchronous writes, but `deliverAfterSync` does. |
| `test/blackbox` accepted `SOURCE_UNCONFIRMED` on any current verdict | Looser; replaced below |

## Head confirmations, split blocks, gateways and hosts

The same model listed what the design and the docs newly promise. It read the product's Go code for the digest and sweep record of a split
claim, which the docs did not have yet, and for the review above.

| Promise | Check |
|---|---|
| No `CLEAN` without a confirmation of the last 30 s | The checker asks every source for confirmations twice a second. The threshold of attestors must have answered in the 30 s before the read, with 1 s of margin, and confirmed no head above the verdict's before that. This covers certificates and streams. |
| `SOURCE_UNCONFIRMED` means what it says | If a source gave the threshold for 4 s while the replica was ready, and the replica has not restarted since, the reason may replace only a `CLEAN` below that head. |
| A confirmation is bound to its nonce | Its signature and header hash are valid, and an attestor's heights never go back. |
| A block of any size is covered, and has the stage of its weakest part | The replay has log indexes in digests, sweep records, members and overlaps. The chain gets a block with 5,000 liquidations every minute, and the untrusted keeper claims parts of it falsely. |
| A gateway changes no promise | Half of the claims, forgeries included, go through gateways, and one kind is never resent. A `conclusive` refusal forbids the write. |
| A history lists every proven event | Equal to the replay |
| `CLEAN` survives a minority of the hosts, an upgrade and a policy change | `test/blackbox/availability` runs the Go client once for each replica, which it prefers. Each reads a verdict and a certificate every 50 ms, and awaits one new liquidation a second by polling and by following. |

The first draft of the second rule reported 2 violations after a pause of all sources: it counted a request from its start, although
the source answered only once it resumed. A period now starts at its first answer.

At a load average of 350 on 32 cores, the challenge clock once gained 0.57 s on real time, against the checked 0.5 s. The leader adds credit
up to three tick intervals late, as in v0.3.0, and that delay shrank. Every window was whole. The limit is unchanged.

### Earlier runs on separate machines

These ran at 42d89f1 and 487d6eb. Their raw records are lost, so the figures come from that checker's summary. It found no violation under
pauses, power losses and faults of single roles.

| Event | Longest time |
|---|---|
| Every pair of five hosts pauses or loses power | 0.75 s without `CLEAN`, 1.02 s without a certificate, 1.54 s for a liquidation |
| Every pair is cut off | 0.88 s without `CLEAN`, but 2.03 to 2.08 s without a certificate in 4 of 10 pairs, which led to b71f1bb |
| Three of seven hosts fail | 1.53 s in 1 of 12 trials, and at most 0.71 s in the others |
| The upgrade from v0.3.0 | 2.9 s without `CLEAN` |
| A policy upgrade | No gap |

### Upgraded from v0.3.0, on separate machines

Another model that wrote none of the product ran the checker and the availability probe at 580e597, and again at cacd48e, the final code.
Between the two, only the Go client's failover changed. Five hosts had 2 cores each, the checker 4 and the probe 2, all virtual machines with TLS.
Their traffic is tunneled on those cores, and their speeds can differ by a factor of 2. The load of 50 scenarios a second kept the hosts 60 to 80% busy.
A shell script ran each unit's `ExecStart` in place of systemd.

The chain had two blocks and one first-time liquidation a second, and a block with 5,000 liquidations every minute. The series' window was 20 s.
v0.3.0 was installed by its own guide, with five attestor keys. It served its checker for 20 s, and skipped a block with 4,500 liquidations.
The changelog's steps, except those for Prometheus, then upgraded it under load without an edit, and the keepers repaired that block.
It then moved to the five-host layout with three gateways, and to the new policy version.

| Faults | Seed | Violations at 580e597 | At cacd48e |
|---|---|---|---|
| The move to five hosts, and the policy upgrade | 312 | 0 in 1,360,872 checks | 0 in 1,396,651 |
| Every pair of hosts paused | 303 | 0 in 2,900,093 | 0 in 3,269,520 |
| Power loss of every pair; a host with an empty disk | 314 | 0 in 5,337,220 | 0 in 4,941,145 |
| 19 faults of roles | 313 | 0 in 6,354,648 | In the next row |
| Every pair cut off; two power losses and a 12 s pause of all hosts; a three-way and two one-way partitions; the 19 faults. 25 scenarios a second. | 315 | Not run | 0 in 8,738,001 |

| Role | The 19 faults |
|---|---|
| Replicas | SIGKILL, SIGTERM and a pause of the leader; a pause of three; SIGKILL of all |
| Gateways | SIGKILL of all; a pause of two |
| Watchers, keepers | A pause of all for 12 and 13 s; SIGKILL of three watchers, and of all keepers |
| Attestors | SIGKILL of all for 35 s; a pause of three |
| Sources | SIGKILL of two, and of all with the index servers; a pause of all for 35 s |
| Hosts | SIGKILL of one; its return with a disk that was 200 s old; two empty disks at once |

The last run had 11,887 claims, 5,866 certificates, 583 streamed liquidations, 96 false series claims, 54 claims for part of a block, 1,980 verdicts with
`SOURCE_UNCONFIRMED` and 46 s of outage. Afterwards `bcr audit` found no violation and five equal state hashes. No daemon exited by itself.

The checker also ran across each of the three upgrades, and reported 252, 231 and 228 violations. All were answers of v0.3.0's replicas before their restart,
in two forms that the changelog changes: a skipped block in `skipped_heights` instead of `gaps`, and a history without the events of open claims. The rules were not changed.

These are the longest times of five lenders, in seconds. The leader was moved into each pair before it failed, for 7 s. Bold figures miss their target.

| Event | Product | Without `CLEAN` | Without a certificate | Liquidation to verdict | To follower |
|---|---|---|---|---|---|
| Target for a pair | | 1 | 2 | 3 | 3 |
| No fault | cacd48e | 0.15 | 0.20 | 0.24 | 0.36 |
| Every pair paused | 580e597 | **1.09** in one pair, at most 0.83 in the others | 1.21 | 1.01 | 1.34 |
| | cacd48e | **1.10** in one, at most 0.97 in the others | 1.04 | 0.69 | 1.57 |
| Power loss of every pair, 0.5 to 1 s apart | 580e597 | **1.03 to 1.33** in four | 1.98 | 1.15 | 1.75 |
| | cacd48e | **1.005** in one, at most 0.91 in the others | 1.26 | 1.04 | 1.70 |
| Every pair cut off from the other hosts | 580e597 | 0.94 | 1.06 | 0.76 | 0.81 |
| From the lenders too, at 25 scenarios a second | cacd48e | 0.87 | 0.96 | 0.89 | 1.27 |
| A host rejoins with only its generated files, and is ready in 5 s | cacd48e | 0.27 | 0.34 | 0.24 | 0.30 |
| The upgrade from v0.3.0, whose target is 10 s | 580e597, worse of two | 2.24 | 2.32 | 1.62 | 2.39 |
| | cacd48e | 1.98 | 2.07 | 1.51 | 1.67 |
| The move to five hosts | 580e597, worse of two | 0.48 | 0.77 | 0.77 | 0.80 |
| | cacd48e | 0.16 | 0.22 | 0.24 | 0.36 |
| The policy upgrade, with no verdict but `CLEAN` | cacd48e | 0.27 | 0.29 | 0.51 | 0.65 |

- **Two hosts that fail in turn can still cost over 1 s.** Pauses 0.28 s apart made the client wait for each host's silence separately, which b83b669 fixed:
  intervals of 0.32 and 0.45 s then gave 0.85 and 0.97 s. An interval of 0.66 s gave 1.10 s. Each miss affected only the lender that preferred the first host.
  In the worst one, the second host had just been elected, and that lender got no answer between the two elections. The fix does not cover that case,
  and ten trials cannot show that it caused the better figure for power losses.
- **b71f1bb works**: a pair that is cut off costs a certificate 1.06 s instead of 2.08 s.
- **A replica can need 10 s after a power loss** on these hosts. The next pair sometimes failed before it was ready, which was so in the trial with 1.98 s without a certificate.
- **No page said how an upgraded cluster reaches the five-host layout**, so it survived no failure of its source's host. cacd48e added the steps that this check used.
- **The checker built claims of over 10,000 members** on a long chain, and reported their correct refusal. 0a3f9ab fixed its generator before these runs, and changed no rule.
  A second model read that change and judged the checker as strict as before: it alters only scopes whose two terms have 10,000 events or more together.
  The fix is incomplete: `runBuiltinClaims` does not bound a wallet's events under the built-in filter, so a long chain can still cause the same false report.

The checker keeps every body in memory, and needed 9 GB for 172 s with 75 events a block. So only the first upgrade, and the pauses and partitions at 580e597,
had that many, and the history of those partitions was not checked. All later runs had 10.

Not checked: seven hosts, systemd itself, Prometheus and the alerts, an EVM source, an upgrade with separate attestors or a window of 1 hour, attestor rotation,
membership changes, freezes, restores, slow or full disks, packet loss, clock steps, sweep threshold 0, the TypeScript client, and overload.
