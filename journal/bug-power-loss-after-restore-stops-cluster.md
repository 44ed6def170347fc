# A power loss soon after a restore destroyed every replica's state

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `power-loss-after-restore-stops-cluster`.
- **Symptom:** the operator copied the restored directories to the hosts, and all lost power before the kernel had written them. No replica had an intact state, and the claims acknowledged since were unreadable.
- **Cause:** a replica verified the copy through the page cache, and synced none of it.
- **Fix:** at its first start after a restore, a replica syncs its whole directory before it opens a store.
- **Test:** `TestRestoredReplicaServesOnlyTheRestoredData`.
- **The same mistake elsewhere:** `bcr restore` did not sync the removal of the replaced state, which a power loss brought back, so the copy failed its manifest
  (`restore-does-not-sync-removed-generation`, `TestPowerLossBringsNoReplacedGenerationBack`).
- **Failed attempt:** syncing one parent, and no linked store (`restore-sync-misses-new-parents-and-linked-state`).
- **Failed attempt:** finding the parents by their names failed below a linked working directory (`restored-replica-does-not-start-with-relative-path`,
  `TestSyncTreeAcceptsAPathRelativeToALinkedWorkingDirectory`). Following only `..` missed a link to the directory (`restore-sync-misses-link-to-replica-directory`, `restore-sync-misses-link-in-parent-path`,
  `TestSyncTreeSyncsTheEntryOfALinkToItsRoot`).
- **Failed attempt:** following only the names in the given path missed a new link that another link names. The data survived, but the path to it did not.
  The sync now follows the target of each link too (`restore-sync-misses-link-behind-link`, `TestSyncTreeSyncsTheEntryOfALinkBehindALink`).
- **Cost:** that start waits until the copy is on the disk.
