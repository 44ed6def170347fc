# A repeated `--wallet` or `--policy` silently kept the last value

- **Found by:** a lead from a model's review, confirmed by the test below.
- **Reproduction:** none besides the test.
- **Symptom:** a command with `--wallet A --wallet B` acted on B alone.
- **Cause:** pflag replaces the value of a flag that is no list.
- **Fix:** a second, different value of `--wallet`, `--wallets`, `--policy`, `--account`, `--to`, `--amount` or `--payee` is an error,
  unless the flag is a list.
- **Test:** `TestSecondWalletIsRefused`, `TestSecondAmountIsRefusedAsARepetition`.
- **Cost:** a script cannot override one of these flags by repeating it.
- **Failed attempts:** the first fix reported a second `--amount` as out of range.
