# A source without its URL confirmed a stale or simulated head

**Found by.** Independent testers, which were models. Reproductions: `source-without-rpc-url-confirms-stale-head`, `evm-source-falls-back-to-simulated-chain`.

**Symptom.** Restarted without `BCR_RPC_URL`, a source confirmed its last stored block as the finalized head. If the first start of a source of chain 1 lacked the URL, it
created and attested a simulated chain. A liquidated wallet was CLEAN in both cases.

**Cause.** The kind of chain was inferred from each start's flags. Stored blocks without a URL counted as imported, and chain id 1 counted as simulated.

**Fix.** `evm.json` records whether blocks come from an endpoint, which is permanent, or from files. Without an endpoint, only the latter confirm a head. A directory
without the record confirms nothing until it gets a URL or an import of all its blocks. A descriptor with a chain id never gets a new simulated chain; one that has
`simulated.json` already keeps it. An attestor of a simulated chain compares its last header with that chain before it confirms.

**Tests.** cmd/bcr/source_chain_test.go, with directories that bd576dd wrote, and `TestAttestorDoesNotReachTheHeadOfAChainThatDiffersFromItsHeaders`.

**Cost.** One new file in a source directory. An imported source of an earlier release must import its files again before it confirms.

**Failed attempts.** None.
