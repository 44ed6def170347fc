# An interrupted rotation left hidden copies of every host's keys

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `interrupted-rotation-leaves-key-copies`.
- **Symptom:** after SIGHUP or SIGKILL, temporary files with the current keys stayed in the cluster directory, reached the hosts, and outlived a replica's removal.
- **Cause:** a rotation [prepares all of its files](bug-failed-rotation-replaces-credentials.md) before it renames any, and nothing deleted those of a killed command.
- **Fix:** each command deletes temporary keys and tokens once it has the directory's lock.
- **Test:** `TestLockDeletesTheTemporarySecretsOfAKilledCommand`, which fails without the fix.
- **Cost:** one walk of `hosts/` for each command. Temporary files without a secret stay.
- **Failed attempts:** none.
