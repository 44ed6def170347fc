# Review of concurrent apply, assignments in a crash, and the upgrade

An independent tester, a model that wrote none of the code, read the changes after 51291f00 to the state machine, the header table, the sweep feed, a watcher's choice of source,
the migrations and the ranking of endpoints. It then repeated the upgrade and the reproductions of earlier bugs on 3721534b. All of it ran on a shared machine, with four cores for each run.

**No lost data and no wrong answer was found.** One delay was fixed, and one is a known issue.

## Apply

Five changes make an entry's cost depend on timing, and must not change its result:

| Change | What could go wrong | Why it does not |
|---|---|---|
| A read repeats the previous commit's writes (c93b879d, 64a86d62) | That commit ends between two reads, or its buffer is reused | Repeating the writes is idempotent. A buffer is cleared only after the next commit has waited for it. |
| Refutations are verified ahead (c82e62e5, a6c8cb3e) | A freeze, revocation, settlement or eviction comes between | The writer checks the first three itself. Positions of an open claim are never evicted, and the verifier's view keeps its own. |
| Fewer pending claim ids (b770a2c4) | A duplicate is missed while the index lags | A generation is dropped only once the index has its last claim. |
| A refutation's settlement is read by key (133b81d0) | It shares a key with other claims | Only a tick settles a range. |
| Compactions pause (fb34646f) | Writes stall, or a close hangs | The pause ends at 32 sublevels, far below the stall at 200, and with the last reference. |

The random logs of the tests rarely reach the concurrent paths: most of their commits are small enough to run inline, and few batches have eight refutations. So a temporary build made every commit asynchronous and delayed half by up to 1.5 ms,
started the verifier for a single refutation, gave it a lead of up to 3 ms in half of the batches, and kept 2 pending ids in a generation in place of 1,024. Each log was applied one entry at a time without those delays, and then three times in random
batches, with restarts and snapshot installs. The logs have freezes, unfreezes and late evidence. Every result, the state's hash and the digest of all reads had to be equal.

| Code | Logs | Race detector | Omissions accepted from the verifier | Differences |
|---|---|---|---|---|
| 45708aac | 60, with 122,385 entries | No | 1,114 | 0 |
| 45708aac | 4 of those | Yes | 128 | 0 |
| 9dbf8a3b, with 1,024 pending ids | 24 | Yes | Not counted | 0 |

Those logs evict nothing. The tests of eviction passed in the same build under the race detector, but they do not combine it with a batch of refutations, so that case rests on reading.

**Headers (87df265b).** A chunk with valid entries at both ends counts as verified before its scan, so a replica can be ready with a damaged entry. Every lookup, and every answer to a peer, still checks each entry's checksum,
which includes its height and the unfreezes. The cost is one `HEADERS_MISSING`. This was read, and not run beyond its test.

## The owner of a block

`TestFaultyOwnerOfABlockPreventsNoRefutation` gives a watcher two shards over HTTP, of which the owner is silent, denies the omission or forges the proof. The other shard's proof refutes the claim, after 250 ms in the first case.

**Fixed (9dbf8a3b): a watcher that started before its first source never learned the shards.** It learns them from that source's first answer to `GetSource`. If the source was down then, only a borrower's client asked again,
and a watcher only by chance, through a readiness probe. So it stayed with the order that [took 6 s in a crash](market-crash.md#the-limit). The lookup is now repeated in the background,
because a refutation should not wait for it. `TestWatcherFindsTheShardsOfASourceThatStartedAfterIt` failed before.

## An idle subscriber in a market crash

Since a4097f92 a designated watcher leaves its assignments to any other subscriber of its replica. The runs had one replica, three designated watchers, and two anonymous subscribers that read the feed and refuted nothing.
95% of the claims were false, with 1 to 10 members, offered for 12 s with a window of 5 s. Runs at one rate alternated. The new code is 83d6780e in the first three rows, and 3721534b in the others.

| Offered a second | Code | Sealed a second | Refutation: median; slowest, s |
|---|---|---|---|
| 2,800, without those subscribers | New | 2,795 | 0.06; 0.19 |
| 2,000 | New | 1,997 | 0.35; 0.74 |
| 2,800 | New | 2,792 | 0.69; 1.28 |
| 2,800 | 51291f00 | 2,793 | 0.15; 0.75 |
| 4,500 | New | **2,834, 3,454** | 0.78, 0.75; 1.23, 1.16 |
| 4,500 | 51291f00 | 4,480, 4,487 | 0.48, 0.76; 1.11, 1.16 |
| 2,800, with seven more watchers without a key | New | 2,787 | 0.09; 0.79 |
| The same | 51291f00 | 2,792 | 0.10; 0.97 |

Every refutation took under 2 s, and no false claim became final. But **with only designated watchers, idle subscribers cost 23 to 37% of the claims** at the highest rate. I infer that the watchers' longer delay takes the lag to the
throttle's limit. Many idle streams could always take most assignments; now one takes all. It is the known issue `IdleSubscriberTakesEveryAssignmentInACrash`.
It was not fixed, because a replica cannot tell an idle subscriber from a relay, and the change was never measured without the others that [met the targets](market-crash.md#the-limit). A replica could return the assignments to its
designated watchers while those win most refutations.

## Moved code and changed tests

The migrations (398e5c05) and the ranking of endpoints (bc782ecf) were compared with their earlier code line by line. Each order and each demotion is the same. The block migration now builds its two read errors itself.
Among the tests of these changes, only `TestWriteBufferAppliesWritesInProgramOrder` replaced an assertion. It now compares the database when a commit finishes, and also reads during one.

## Upgrade

Five hosts with every role and two gateways, 32 processes on loopback with TLS, went from a05afb7 to 3721534b by the three steps of the changelog. The hosts ran the command lines of the old units, without systemd.
One replica was killed 3 s before the stop. Three were killed three times each as they started, eight times during the conversion. One host's other daemons were killed 0.4 s after their upgrade.
The old daemons gave `CLEAN` 7.2 s after the replicas had stopped, and no process exited by itself.

| Program of a05afb7 | Result |
|---|---|
| Go client, throughout, directly and through the gateways | All 3,082 acknowledged claims, with 361,298 members, kept their sequences and became final. No call failed. |
| TypeScript client, throughout | 108 claims became final, and 106 certificates verified, without an error. Its follower resumed. |
| CLI | Both CLIs verified the certificates of a wallet and a book, from before the upgrade and from each CLI after it. Both audits passed. `bcr restore` accepted the backups of both releases; those clusters were not started. |
| Black-box test, 166,034 operations | The old checker failed the same three rules [as before](promise-check-eviction-and-snapshots.md#upgrade), on a certificate's contents (80 times) and a transfer's fields (6,860). The new checker accepts the history in 1,329,264 checks. |

An earlier run to 45708aac gave the same results with 7,671 Go claims and 284 TypeScript claims. The new checker was not run on its history.

## Earlier bugs

Of the 98 reproductions, **90 pass on 3721534b**: 84 unchanged, and these six after a change to the scenario. Each ran once.

| Reproduction | Change |
|---|---|
| `claim-submit-waits-for-unrelated-claims` | Its window of 7 days needs `--max-age`. |
| `history-page-boundary-omits-event` | 40 events in place of 3, because watchers now store all of a few omissions |
| `policy-upgrade-ends-clean-above-series-window`, `policy-upgrade-skips-history` | The newest policy is of 2027-01-10. |
| `restore-onto-same-hosts-mixes-old-data` | The directory is `bodies/index-2`. |
| `three-flipped-bits-stop-cluster-permanently` | New claims have no inline bodies, so the bits flip in `claims.values.0`. |

`k15-source-takes-refutation-reward` shows the known issue `CopiedProofTakesRefutationReward`. The same seven as before end in their setup, and the test that covers each passes:

| Reproduction | Where it ends | Test |
|---|---|---|
| `index-download-keeps-other-hosts-segment` | It waits for the forked source's `.tail` file | `TestDownloadReplacesASegmentOfTheSameHeightsFromAnotherChain` |
| `rolled-back-source-keeps-index-of-fork` | The same | `TestIndexOfAForkIsDiscardedWhenTheHeadersAreReplaced` |
| `one-wrong-count-stops-watermark` | Watchers with a forked index are not ready | `TestWithdrawnSurplusDoesNotHoldTheWatermark` |
| `k6-damaged-log-tails-lose-acknowledged-claim` | The replicas wait for the voter with the intact copy | `TestDamagedLastRecordsDoNotWitnessForEachOther` |
| `recovery-retries-only-the-failed-snapshot-source` | The replica with the full disk stays ready | `TestRecoveryTriesAnotherSnapshotSource` |
| `snapshot-refused-after-disk-was-briefly-full` | The replica copies no snapshot | `TestSnapshotSucceedsAfterDiskWasBrieflyFull` |
| `removed-replica-peer-key-moves-funds` | Its message is of the earlier peer protocol | `TestNonMemberChangesNeitherLogNorTerm` |
