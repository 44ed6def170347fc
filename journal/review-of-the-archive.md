# Review of the archive

A model that wrote none of the product looked for lost data and wrong answers in the [log's archive, the eviction](log-archive.md), [snapshots that omit files](rebuild.md) and the
[readiness rule](catch-up.md#packs). It read the code, and ran directed tests on a directory archive. None ran under load.

## Findings

Each test of a fix failed without it.

| Finding | Change | Test |
|---|---|---|
| **A repeated `set-archive --allow-eviction` lost packs** if the directory was unmounted and all voters were on one host. It wrote a new marker below the mount point, so packs were verified there, and the next mount hid them. | For the current URL the marker must exist. After a permanent loss, the operator creates it, as the error says. | `TestRepeatedSetArchiveDoesNotInitializeAnUnmountedDirectory` |
| **`restore --time` silently stopped at the start of an outage** of the archive. All entries of an outage have the time of its end, so the restore omitted writes from before that time, which the archive had. | It fails if its position is over 5 s older than the time and later entries exist, and names the commit index. So does a time at which the cluster was down. | `TestRestoreToATimeWithinAnOutageFails` |
| **A restore silently took an earlier epoch** if it could not read the newest one's directory. The library's listing skips read errors. | A directory is listed with `os.ReadDir`. | `TestRestoreDoesNotSkipAnUnreadableEpoch` |
| **The lag stayed low although nothing could be restored** after `epochs/` was deleted, because the writer stored its head again from memory. | A writer that finds no head stops, and the next begins with a checkpoint. A deletion that spares the head still shows only in a restore. | `TestWriterStartsAgainOnceItsEpochIsDeleted` |
| A damaged checkpoint fails the restore, although an earlier one and the log are intact. | It now [uses the earlier one](log-archive.md#a-missing-epoch). | `TestRestoreSkipsEachDamagedCheckpoint` |

## What held

| Case | Test |
|---|---|
| The old cluster writes on beside one from `--keep-archive`. Each epoch restores with its own claims, and the newer passes an audit. These are real processes, with one replica each. | `TestClusterThatOutlivesItsRestoreChangesNothingOfTheNewEpoch` |
| With eviction allowed and the archive down, five disks are replaced in turn, each as soon as the last is ready. A removal and a backup follow. | `TestPacksOutlastEveryDiskAndARemovalWhileTheArchiveIsDown` |
| If the only copy of a pack is unreachable, damaged or missing, a read, a backup and a restore fail. | `TestBackupAndRestoreFailWithoutAnIntactCopyOfAnEvictedPack` |
| Log objects and checkpoints are stored, but the head does not record them. | `TestWriteWithALostAnswerChangesNoRestore` |
| A store from an earlier epoch, behind or ahead, gets a snapshot. | `TestSnapshotOfALaterEpochReplacesAnOldDisk` |
| A store's claim files are damaged after it has described them. It refuses the snapshot, or a later read reports the damage. | `TestSnapshotAdoptsNoDamageThatChangesARead` |

## From reading only

- After a pack has been read back, neither `cluster remove`, the eviction nor `restore --keep-archive` reads its object again. Only the scrub finds later damage, so those can discard the last intact copy.
- If the newest epoch's directory is deleted, a restore takes the previous epoch without an error. That is [fixed](log-archive.md#a-missing-epoch).
- The first writer must get "not found" for the head. Amazon's S3 answers 403 instead to a caller that may not list, so docs/storage.md now asks for that permission too.

## Not checked

- S3, and an answer that a real network loses.
- The deletion of segments in a running cluster. The tests remove the replicas' copies by replacing their disks.
- Snapshots of another epoch or onto damaged files between real replicas. Those tests use the store alone.
- Replacements while a large copy of packs is still running, and restores of several chains.
