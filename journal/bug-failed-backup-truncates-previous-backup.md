# A failed command destroyed the previous file

**Found by:** an independent tester, which was a model.

**Symptom:** A failed `bcr backup --force` or `bcr verdict --output` left an empty or partial file if the path was a symbolic link.

**Cause:** `replaceOutput` treated a link like a device, and truncated its target before the first request. The steps of `bcr rotate` had a
similar fault: they replaced one file after another, and `signers` deleted the old keys first.

**Fix:** `filesystem.Replacement` follows links, writes beside the target, renames and syncs the directory. `filesystem.ReplaceFiles` writes
every file of a rotation before it renames the first.

**Tests:** `TestOutputThroughSymbolicLinkIsReplacedOnlyWhenComplete`, `TestFailedRotationChangesNoFile`.

**Reproductions:** `failed-backup-truncates-previous-backup`, `output-through-symlink-left-truncated`.

**Cost:** The directory of a link's target must be writable.

**Failed attempts:** None.
