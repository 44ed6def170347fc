# The archive's targets, one by one

Each target for long histories, with its evidence. Runs used four cores of a busy machine and three replicas, or five with SeaweedFS.

## Targets

| Requirement | Evidence | Result |
|---|---|---|
| An empty replica serves 6M claims within 120 s, under 70% of the peak | [74 s on separate machines](whole-book-with-packs.md#a-rebuild-of-6m-claims-under-load), at 35,000 claims a second, and [91 s](whole-book-with-packs.md#beside-the-book) at 39,000. The loads ended 18 and 45 s before that. | Met in two runs, whose load was shorter than the rebuild |
| It copies at 70% of the spare link or disk | 275 MB/s within one process, where the scan and the table writer each take one thread. [170 MB/s in that run](whole-book-with-packs.md#a-rebuild-of-6m-claims-under-load), and 120 MB/s in the second, on a slow host. | Missed: 41 to 50% of the link |
| Hot bytes a claim | 665 MiB on disk for 1M evicted claims of the standard mix. A further claim adds 1.2 kB to a snapshot, of which 0.5 kB are positions. | Reported |
| Ten times as many large claims take at most twice as long | 8.2, 6.6, 6.2 s against 5.1, 3.8, 4.1 s, alternating, for 1M claims: 1.5 to 1.7 times | Met |
| A returning replica copies at most 1.5 times the state that it missed | `BenchmarkSnapshot -retained 200000`: 1.06 to 1.12 times, for 6 to 23 MB. With 1M claims it was 1.05 to 1.14 times, for 13 to 128 MB. The target's case is missed *state*, so the 1.55 to 1.9 times of the smaller log are no miss. While the log is retained, the replica copies that instead. | Met |
| `cluster add` and `remove` are as fast as a rebuild | On 1M evicted claims, `add` took 5.8, 4.3 and 5.4 s from the new replica's start, and `remove` 0.3 s, against 4.2, 5.2 and 4.5 s. That state has no packs. Without eviction, `add` copies every pack, and `remove` has them read. | Met with eviction only; `add` took 1.1 times as long in the mean |
| The loss of the site costs at most 5 s, with an alert | [A crash beside a slow replica](log-archive.md#a-crash-beside-a-slow-replica): 3.5 to 4.8 s on injected time, where the same test had up to 16 s, and 2.1 to 2.8 s with real processes. `BcrArchiveLagging`. After outages of the archive itself, four overloaded cores had 26 to 31 s. | Met while the archive works. The [run that had 14 s](whole-book-with-packs.md#fifth-round) needs a repetition at full size. |
| A restore reaches a position or a time | `TestRestoreReachesEveryPosition`, `TestRestoreStopsAtATime`, `TestEachReplicaRestoresThePlannedPosition` | Met |
| It serves as fast as a rebuild | [5.0, 4.8 and 4.6 s against 4.2, 5.2 and 4.5 s](log-archive.md#the-first-election), with little log after the checkpoint. A claim in that log cost 5 to 7.5 µs, against a rebuild's 4.4. | Met within the runs' spread: 1.04 times in the mean |
| `bcr audit` continues, in 1 GiB | `TestAuditContinuesFromTheCheckpointOfAnInterruptedOne`. `BenchmarkReplay`: 720 MiB for 8M claims, at 116 µs a claim on shared cores. No larger history was run. | Met |
| The scrub resumes, and covers the archive | `TestScrubRepairsPassesALostPackAndResumes`, `TestScrubRepairsWhatItCanAndContinuesPastTheRest`, `TestScrubSupersedesEachMissingOrDamagedObjectOfARestore`, `TestScrubOfTheLogResumesAndThenWaitsForItsInterval`. Evicted positions have no object: they follow from the packs. Under load it takes about 0.02 cores of one replica. | Met for packs, and for [the newest checkpoint and its log](log-archive.md#the-scrub-of-the-log). It reads no older ones. |
| Series and refutations continue when all disks fill | `TestSeriesContinuesInHalfOfTheDiskReserve`, `TestNearlyFullDisksRefuseClaimsButAcceptRefutations`, `TestSeriesAndRefutationsContinueOnFullDisksWithAnArchive`. The free space is simulated. The [caches now give way](state-eviction.md#a-disk-that-is-smaller-than-the-caches). | Met, until the series has used 128 MiB |
| Headers have no date | `TestCheckpointPastTheHeaderLimitIsRefused`, `TestTableGrowsPastItsMapping` at 2^30 + 1. The limit of 2^33 is 68 years at four blocks a second. No table of that size was filled. | Met in effect |
| A new replica serves verdicts before it has the old headers | `TestEmptyReplicaServesVerdictsBeforeItHasAnyHeader`. A lookback still needs its timestamps. | Met |

## Other requirements

| Requirement | Evidence | Result |
|---|---|---|
| A real S3 server in CI, and no credential in a log | `.ci/run` runs the tests with `S3` in their names, and `archive-smoke`. `TestFailureOfAServerIsNoAbsenceAndNamesNoCredential`, `TestClaimsInS3AreReadableFromEveryReplica` | Met |
| S3's limits, errors, paging and conditional writes | `TestListingHasEveryPageInS3`. A log object has under 32 MiB, a write is repeated, only "not found" counts as absence, and no write is conditional. | Met on SeaweedFS. Amazon's S3 was never used. |
| The archive's faults under load delay nothing and lose nothing | `archive-outages`, `-lost-responses`, `-damage`, `-leader-crashes` and `-smoke`: 9 runs without a violation, and 6 of `-slow-writer`, `-outages` and `-damage` since the pipelined upload. `TestHungArchiveDelaysNoRefutationEvidenceOrVerdict`, `TestStateContinuesAfterAPowerLossDuringASnapshotOfChanges` | Met |
| An old cluster writes on after a restore | `archive-damage`, `TestClusterThatOutlivesItsRestoreChangesNothingOfTheNewEpoch` | Met |
| A history of ten times the disk, a replaced replica, and every claim read from every replica | `long-history`: 6.6 GB of packs and positions, at most 465 of 600 MB on a replica, 100 claims a second in each quarter, and no violation. A repetition at 909b3aa1 on the small chain archived 6.6 GB and replaced the replica. I stopped it halfway through the reads, so it has no verdict. | Met, before the pipelined upload |
| A running registry turns the archive on | On 1M claims, the first checkpoint was complete 4 s after a writer began. `TestRestoreFromS3`, `TestRestoreThatKeepsTheArchiveCopiesNoEvictedPack` | Met |
| `--on-replicas` with several chains | One trial on three installed hosts: two chains together with `--keep-archive`, then one alone without it. Each audit had equal states and no violation. | Met. No test keeps it, because it took 51 s. |
| `bcr backup` to a file | `TestBackupOfEachReleaseRestores`, `TestBackupAndRestoreFailWithoutAnIntactCopyOfAnEvictedPack` | Met |
| Long operations show their progress | `backup`, `restore` and `audit` log it every 2 s, and so does a replica with a plan. A rebuild gives its bytes in its log, `/readyz` and `bcr cluster status`. The writer logs the first upload's packs and checkpoint bytes (`TestOnlyTheFirstUploadLogsItsProgress`), and each replica its verification for `cluster remove` (`TestVerificationLogsItsProgress`). | Met. For those two it is in the replicas' logs, not in the command's output. |

## Seven years of the worst case

These are on paper, for 128M claims of 10,000 members. In `long-history`, such a claim had 263 kB in a pack. In the archived log it had 14 kB on the small chain and 24 kB on the medium one, and sparser positions take up to 40 kB.
A log object without a claim had 1.1 kB.

| Item | Amount |
|---|---|
| A replica | [About 210 GB](state-eviction.md#seven-years-of-the-worst-case-on-paper), of which 86 are caches |
| Packs | 34 TB, or 37 TB at 290 kB a body, in up to 128M objects |
| Log | 2 to 5.4 TB in 221M objects |
| Checkpoints | Up to 16 to 28 TB before compression, in 4M to 7M objects. That is four times the log's cost, in which an object counts as at least 16 KiB. |
| Requests a second | 3.6 writes and 11 reads, and 10 more reads for the scrub |
| A rebuild; a restore | 10 minutes for 106 GB at the 170 MB/s of separate machines; about 8 more for the last 1.4M log objects, at 50 ms a request |

The more frequent checkpoints cost up to 8 TB, and the wider reads and those checkpoints together save a restore about 80 minutes.
