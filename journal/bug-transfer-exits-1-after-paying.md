# A transfer paid, and exited with 1 without saying so

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `transfer-exits-1-after-paying`.
- **Symptom:** with standard output on a full disk, the error was only the failed write, so a rerun paid twice.
- **Cause:** the command returned the error of `printResult` unchanged. So did `bcr refute` and `bcr claim submit --wallets`.
- **Fix:** `printWriteResult` puts the result into the error, and ignores SIGPIPE so that a closed pipe gives that error too.
- **Test:** cmd/bcr/testdata/client/account.txtar.
- **Cost:** none.
- **Failed attempts:** none.
