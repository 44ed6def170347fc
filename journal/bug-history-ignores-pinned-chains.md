# `bcr history` ignored a pinned chain

Found by an independent tester, a model, in [a check of summaries](promise-check-lookback-and-summaries.md).

**Symptom.** A policy file pinned Ethereum and Base, and the wallet had ten liquidations on Ethereum. With Base's own `genesis.json`, or only its `--registry`, `bcr history --wallet` printed
a complete list of no events and exited 0, without naming a chain. `bcr verdict` and every summary refuse the same flags.

**Cause.** The command chose the list of one chain by the number of chains in `--genesis`, and not by the pins. An earlier fix had closed only the same path through `BCR_CHAIN`.

**Fix.** Only `--chain` narrows a pinned policy, and the output then says so. `TestLenderCombinesChains` has the case.
