# A power loss dropped a source's new directories

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `power-loss-drops-source-blocks-directory`.
- **Symptom:** on a disk that keeps only synced directory entries, one power loss emptied `blocks/`, and the source then exited at every start.
- **Cause:** nothing synced the parent of a directory that `os.MkdirAll` had created. Attestors, watchers, indexes, the header table and the cluster directory did the same.
- **Fix:** they use `filesystem.CreateDirectory`, which syncs the parent of the directory, and of each new one above it.
  A later review found the same omission in `bcr init replica` and `bcr init gateway`, which now use `filesystem.CreateNewDirectory`.
- **Test:** `TestCreateDirectorySyncsTheParentOfEachNewDirectory` tests that function. Only the reproduction shows the power loss, because the suites have no such disk for a source.
- **Cost:** one fsync for each of those directories at a start.
- **Failed attempt:** syncing only new directories never repeated a failed sync (`failed-directory-sync-is-not-repeated`), and failed in a parent without
  read access (`new-directory-in-unreadable-parent-fails`).
