# `bcr policy show` printed mainnet's policy for another chain

**Found by.** Independent testers, which were models.

**Symptom.** With a registry on Base, `show` and `list` printed mainnet's contracts, and the registry refused that output.

**Cause.** They took the policy date from the registry, but the chain from a flag that defaulted to 1.

**Fix.** The chain is `--chain-id`, or else the registry's, or that of the genesis file. If a registry is named and none of these is known, they fail.

**Tests.** `TestPolicyCommandsUseTheChainOfTheRegistry`.
