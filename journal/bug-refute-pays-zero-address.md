# `bcr refute` paid the zero address

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `refute-pays-zero-address`.
- **Symptom:** `--payee 0x00...00` exited with 0, and nobody could move the reward.
- **Cause:** no command checked the payee.
- **Fix:** `bcr refute` and `bcr watcher` refuse that payee. Replicas still accept it, since refusing a valid refutation could let a false
  claim become final.
- **Test:** cmd/bcr/testdata/client/refute.txtar.
- **Cost:** a watcher with that payee needs another one to start.
- **Failed attempts:** none.
