# An installation overwrote keys that were replaced on the host

**Found by:** an independent tester, which was a model.

**Symptom:** After an attestor rotation, `bcr rotate` and the documented installation put the retired keys back. The current keys were lost.

**Cause:** The host files had the keys of `bcr init` at the paths that the daemons use. The relay, watcher and keeper keys had the same fault.

**Fix:** The host files have them in `/etc/bcr/initial-keys/`. A daemon copies its `--initial-key` only if its key file does not exist.
Rewriting the host files of an earlier release takes the keys out of the old paths.

**Tests:** `TestInstallationKeepsKeysThatWereReplacedOnTheHost`.

**Reproductions:** `rotate-reinstall-destroys-attestor-keys`.

**Cost:** Four units may write to `/etc/bcr`, and the new units need the new binary. The units were run by their command lines, not under systemd.

**Failed attempts:** None.
