# The archive's targets, one by one

Each target for long histories, with its evidence. Runs used four cores of a busy machine and three replicas, or five with SeaweedFS. *Earlier* marks a run that precedes the present form of the log and the state, and was not repeated.

## Targets

| Requirement | Evidence | Result |
|---|---|---|
| An empty replica serves 6M claims within 120 s, under 70% of the peak | [74 s on separate machines](whole-book-with-packs.md#a-rebuild-of-6m-claims-under-load), at 35,000 claims a second. The load ended 18 s before that. | Met in one run |
| It copies at 70% of the spare link or disk | 275 MB/s within one process, where the scan and the table writer each take one thread. [170 MB/s in that run](whole-book-with-packs.md#a-rebuild-of-6m-claims-under-load). | Missed: half of the link |
| Hot bytes a claim | 665 MiB on disk for 1M evicted claims of the standard mix. A further claim adds 1.2 kB to a snapshot, of which 0.5 kB are positions. | Reported |
| Ten times as many large claims take at most twice as long | 8.2, 6.6, 6.2 s against 5.1, 3.8, 4.1 s, alternating, for 1M claims: 1.5 to 1.7 times | Met |
| A returning replica copies at most 1.5 times the state that it missed | `BenchmarkSnapshot`: 1.05 to 1.14 times, for 13 to 128 MB. Against the log, which has shrunk, it is 1.7 to 1.9 times. | Met |
| `cluster add` and `remove` are as fast as a rebuild | Earlier, 1.6 and 0.3 s against 2.4 s, with eviction. Without it, `add` copies every pack, and `remove` has them read. | Met with eviction only |
| The loss of the site costs at most 5 s, with an alert | [A slow writer](log-archive.md#a-slow-writer): 2.5 to 3.4 s through crashes and damage. `BcrArchiveLagging`. One run on an overloaded machine had 11.7 s. | Missed at the peak in [one run of four](whole-book-with-packs.md#fifth-round), with 14 s |
| A restore reaches a position or a time | `TestRestoreReachesEveryPosition`, `TestRestoreStopsAtATime`, `TestEachReplicaRestoresThePlannedPosition` | Met |
| It serves as fast as a rebuild | [7.6 to 8.3 s against 5.8 to 6.3 s](log-archive.md#a-restore-that-is-as-fast-as-a-rebuild), of which 1.7 s are the first election | Missed by that election |
| `bcr audit` continues, in 1 GiB | `TestAuditContinuesFromTheCheckpointOfAnInterruptedOne`. Earlier, 651 MiB for 8M claims. | Met |
| The scrub resumes, and covers the archive | `TestScrubRepairsPassesALostPackAndResumes`, `TestScrubRepairsWhatItCanAndContinuesPastTheRest`, `TestScrubSupersedesEachMissingOrDamagedObjectOfARestore`, `TestScrubOfTheLogResumesAndThenWaitsForItsInterval`. Evicted positions have no object: they follow from the packs. | Met for packs, and for [the newest checkpoint and its log](log-archive.md#the-scrub-of-the-log). It reads no older ones. |
| Series and refutations continue when all disks fill | `TestSeriesContinuesInHalfOfTheDiskReserve`, `TestNearlyFullDisksRefuseClaimsButAcceptRefutations`, `TestSeriesAndRefutationsContinueOnFullDisksWithAnArchive`. The free space is simulated. The [caches now give way](state-eviction.md#a-disk-that-is-smaller-than-the-caches). | Met, until the series has used 128 MiB |
| Headers have no date | `TestCheckpointPastTheHeaderLimitIsRefused`, `TestTableGrowsPastItsMapping` at 2^30 + 1. The limit of 2^33 is 68 years at four blocks a second. No table of that size was filled. | Met in effect |
| A new replica serves verdicts before it has the old headers | `TestEmptyReplicaServesVerdictsBeforeItHasAnyHeader`. A lookback still needs its timestamps. | Met |

## Other requirements

| Requirement | Evidence | Result |
|---|---|---|
| A real S3 server in CI, and no credential in a log | `.ci/run` runs the tests with `S3` in their names, and `archive-smoke`. `TestFailureOfAServerIsNoAbsenceAndNamesNoCredential`, `TestClaimsInS3AreReadableFromEveryReplica` | Met |
| S3's limits, errors, paging and conditional writes | `TestListingHasEveryPageInS3`. A log object has under 32 MiB, a write is repeated, only "not found" counts as absence, and no write is conditional. | Met on SeaweedFS. Amazon's S3 was never used. |
| The archive's faults under load delay nothing and lose nothing | `archive-outages`, `-lost-responses`, `-damage`, `-leader-crashes` and `-smoke`: 9 runs without a violation. `TestHungArchiveDelaysNoRefutationEvidenceOrVerdict`, `TestStateContinuesAfterAPowerLossDuringASnapshotOfChanges` | Met |
| An old cluster writes on after a restore | `archive-damage`, `TestClusterThatOutlivesItsRestoreChangesNothingOfTheNewEpoch` | Met |
| A history of ten times the disk, a replaced replica, and every claim read from every replica | `long-history`: 6.6 GB of packs and positions, at most 465 of 600 MB on a replica, 100 claims a second in each quarter, and no violation | Met |
| A running registry turns the archive on | On 1M claims, the first checkpoint was complete 4 s after a writer began. `TestRestoreFromS3`, `TestRestoreThatKeepsTheArchiveCopiesNoEvictedPack` | Met |
| `--on-replicas` with several chains | One trial on three installed hosts: two chains together with `--keep-archive`, then one alone without it. Each audit had equal states and no violation. | Met. No test keeps it, because it took 51 s. |
| `bcr backup` to a file | `TestBackupOfEachReleaseRestores`, `TestBackupAndRestoreFailWithoutAnIntactCopyOfAnEvictedPack` | Met |
| Long operations show their progress | `backup`, `restore` and `audit` log it every 2 s, and so does a replica with a plan. A rebuild gives its bytes in its log, `/readyz` and `bcr cluster status`. The writer logs the first upload's packs and checkpoint bytes (`TestOnlyTheFirstUploadLogsItsProgress`), and each replica its verification for `cluster remove` (`TestVerificationLogsItsProgress`). | Met. For those two it is in the replicas' logs, not in the command's output. |

## Seven years of the worst case

These are on paper, for 128M claims of 10,000 members. In `long-history`, such a claim had 24 kB in the archived log.

| Item | Amount |
|---|---|
| A replica | [About 210 GB](state-eviction.md#seven-years-of-the-worst-case-on-paper), of which 86 are caches |
| Packs | 37 TB in up to 128M objects |
| Log | 3 TB in 221M objects |
| Checkpoints | Up to 18 TB before compression, in 4M objects. That is four times the log's cost, in which an object counts as at least 16 KiB. |
| Requests a second | 3.6 writes and 11 reads, and 10 more reads for the scrub |
| A rebuild; a restore | 16 minutes; about 8 more for the last 1.4M log objects, at 50 ms a request |

The more frequent checkpoints cost up to 8 TB, and the wider reads and those checkpoints together save a restore about 80 minutes.
