# Promise check after the sharded source and the new leadership

A model that wrote none of the product checked the changes since a05afb7. The machine had 32 cores at a load average of 40 to 480, and each
run had three of them, so no time below is a measurement of speed. Only the interrupted run was repeated, with another seed.

## Promises

Beside P1 to P6 of docs/guarantees.md:

| Part | Promise | Checked by | Result |
|---|---|---|---|
| Leadership | A rejoin without an election loses no committed write, also with an old disk and a silent voter | Runs, simulation, review | Held |
| Leadership | The clock runs only while a quorum accepts refutations | Runs, simulation, review | Held |
| Recovery | A cluster whose faults have ended recovers | Simulation | **Finding 2** |
| Proven set | `ListRequiredMembers` and `GetHistory` have exactly the proven events at their commit index, also after a kill, a snapshot, damage or an unfreeze | New black-box rule, upgrade run | Held |
| Plans | `PlanClaims` covers every uncovered height, and its context is that of its commit index | New black-box rules | Held |
| Shards | A missing or lagging shard gives an error, and never a shorter member list | New black-box rule | Held |
| Shards | So does a shard on another chain | Directed test | **Finding 1** |
| Index, feeds | Shared counts, the owner scan and shared backlog pages change no answer | Review | No defect seen |
| URL lists, dates | A client stays within one registry and epoch, and a certificate has the date of its read | Review, black-box rule | No defect seen |
| Upgrade | The data and the CLI of a05afb7 keep working | Upgrade runs | Held |

## Runs

| Run | Commit | Size | Faults | Result |
|---|---|---|---|---|
| `faults`, seed 9101 | 6594fb6b | 3,000 claims | 16 | 0 violations in 298,805 checks |
| `faults`, seed 9104, 7 replicas, sweep threshold 0 | 6594fb6b | 3,000 claims | 14 | 0 violations in 379,220 checks |
| `faults-snapshots`, seed 9103 | 6594fb6b | 2,250 claims | 11 | 0 violations in 231,626 checks |
| `leader-crashes`, seed 9102 | 6594fb6b | 11,400 claims | 9 | 0 violations in 262,670 checks |
| `restart-loop`, seed 9107 | da6add7e | 2,400 claims | 2, one periodic | 0 violations in 225,359 checks |
| `host-faults`, seed 9106 | da6add7e | 150,000 claims | 9 | 0 violations in 2,583,643 checks |
| `late-evidence`, seed 9105 | 6594fb6b | 18,000 claims | 0 | No result. It shared its cores with two other clusters, and was interrupted after 10 minutes, in its read-back. |
| `late-evidence`, seed 9108, at a load average of 40 to 75 | da6add7e | 18,000 claims | 0 | 0 violations in 2,320,115 checks |
| `test/blackbox`, seed 9201, 5 replicas, 3 shards | 6594fb6b | 125,584 operations | 27 | 0 violations in 620,183 checks |
| `test/blackbox`, seed 9202, 6 restored replicas, 3 shards | da6add7e | 131,960 operations | 31 | 0 violations in 575,362 checks |
| `test/blackbox`, seed 9203, 7 replicas, 3 shards | 0158db23 | 129,879 operations | 29 | 0 violations in 557,592 checks |
| Simulation, seeds 770000 to 770239 | 2449b15f | 1,440 runs | Random | 1 liveness failure, and no unsafe state |

The black-box faults were kills and pauses of the leader, a kill of all replicas, empty disks, old disks (15, mostly while another voter was paused),
a flipped bit in `data/proven`, and a shard that was killed, paused or lost its index. The restored cluster's empty disks needed snapshots.
The claims spanned 30,000 blocks, and so the stripes of every shard. In the first two runs, the new rules compared 14,635 lists with 1.5M required members, 9,735 plans, and
prepared claims with 632,000 members. 227 preparations failed or timed out, and none was short.

**Upgrade.** a05afb7 wrote a source, an index and three replicas under the black-box load. The source and one replica were killed, all started
under 2449b15f or da6add7e, and one replica was killed again after a second. The 370 and 216 claims were equal, and so were 1,250 and 779 verdicts, histories,
gaps, member lists, prepared claims and index listings. 27 commands of each CLI had the same exit status, and each CLI verified the other's certificates.
The old black-box checker had 6 violations, all of one intended change: the signed fields of a verdict other than `CLEAN` now differ from those of the response.
After `restore --freeze` and an unfreeze, the required members were exactly the 10,918 of 24,684 at or below the last good height, also after a kill and a rebuild.

## Findings

1. **A shard on another chain shortens the answers of correct shards.** `PrepareClaim` gave 0 of 25 members and `FindOmissions` none, without an error, so a borrower
   would lose the bond at any URL. Counts carry a checkpoint, but the listings between shards did not. 0158db23 fixes it, with
   `TestShardOnAnotherChainShortensNoAnswerOfACorrectShard`.
2. **Three voters can wait forever.** One has an incomplete, compacted log and no state, and the others lose power before their first state sync. It asks for a
   snapshot that nobody has. No data is lost. The case is `TestRandomFaultsWithDamage -first-seed 770004 -seeds 1`, and its code is older than this change.

Wrong guesses:

- A voter that restarts forgets its vote exclusion. But the candidate is then either silent, and so excluded again, or shows its term, which forces a fence.
- Slack could delay refutations while ticks pass. It throttles only the normal queue, and the credit monitor decides only who leads.
- A shard that is slow to recover from a freeze could list heights from the false chain's index. A directed test got no short answer.

## Changed tests

The 78 changed test files were compared with a05afb7. These differ in more than names and added assertions:

| Test | Change | Judgment |
|---|---|---|
| `TestLargeBlocksInterruptNoCleanAndLoseNoAlert`, `TestOneWatcherAndOneKeeperFollowLargeBlocks` | 3 blocks in place of 20, and `STREAM_BEHIND` is tolerated | Weaker. `BenchmarkLargeBlocksInRealTime` has every earlier case and assertion, and `.ci/run` runs it, but without the race detector. |
| `TestMaxSeriesLagIsAtMostHalfOfMaxAge` | Its replacement had 2 of 8 cases | Was weaker. The table is restored. |
| Black-box check of `CertifyVerdict` | It took the date from the certificate itself | Was weaker. The date is now bounded, but may still be absent. |
| `TestDamagedLastRecordsAreNoWitnessesBeforeAnotherLogIsRefilled` | No longer waits for readiness while fetches are dropped | As strict: it fails without `isAnyRefillPending`. |
| `TestKnownIssueDamagedLogsDoNotRefillEachOther` | Delays the state sync | Needed to reach the issue |
| Simulation limits | `LagBytes` is twice the earlier `UnappliedBytes`, and the scaled `UnappliedBytes` is 32 MiB in place of 4 | Both follow the product. No seed or deadline changed. |
| `TestSourceDirectoriesOfAnEarlierReleaseOpenWhole` | The tables are complete only after a build | Intended: they are derived data. |
| Tests of plans, explorer links and policy terms | Other expected values | Intended, and equally exact |

## Not checked

- Separate machines, real power losses, gateways with shards, shards of an EVM chain, and the TypeScript client against a cluster with faults.
- Segments of over 2^20 postings in a running cluster, which the shared counts and the owner scan need.
- An unfreeze under load, and the rotation of a shard's attestors.
- Anything after 0158db23.
