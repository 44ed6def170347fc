# A wallet that was liquidated in a retired market was CLEAN

**Found by.** Testers, which were models.

**Symptom.** A liquidation in Aave v1's Uniswap pool or in Compound v1 left `never-liquidated` `CLEAN`.

**Cause.** The lists came from the current address books of the protocols, which drop a market when it closes. A history needs every market that ever existed.

**Search.** For each protocol and chain, every address in the whole history of its owner's repository was compared with the lists.

| Repository | Not listed | Decision |
|---|---|---|
| compound-finance/compound-money-market | Compound v1, from block 6,400,278 | Added. blockchain-etl/ethereum-etl-airflow has the same address and layout. |
| aave-dao/aave-address-book | Never had the Uniswap pool | Added. An SDK, a TVL adapter and an indexer agree on it, and the last decodes the main pool's event from it. |
| The same | A WLFI pool on an unmerged branch; an Arbitrum address that the history treats as a collector and a typo; test networks | Left out: no other source has the first, and the others are no markets |
| curvefi/curve-stablecoin | The controllers of four deployments of May 2023, before the present one | Added, with the same event. Curve's SDK confirms the last two; the first two are only in the deployment log. |
| Compound-Foundation/comet, compound-finance/compound-protocol | A test Comet, and two cTokens named "Test cPAXG" | Left out |
| morpho-org/sdks, sparkdotfi/spark-address-registry | Nothing on the four chains | |

Liquity's and the Morpho optimizers' histories were not searched. None of the added events was seen in a real block.

**Fix.** The versions of 2027-01-10 have six more terms, and `compound-v1` is new. A registry gets that date if its genesis series has that version, which no
earlier genesis can, so every log replays as before without a new rules version.

Compound v1 is older than block 7,000,000, which the docs recommended as a source's first height. There, the upgrade would have made every wallet `UNKNOWN`, so
`bcr policy upgrade` refuses until the operator confirms that lenders set `--first-height`.

**Tests.** `TestRetiredMarketsMatchOnlyTheNewVersion`, `TestNewRegistryHasThePolicyDateOfItsGenesisSeries` and `TestUpgradeIsRefusedIfAnAddedContractPrecedesTheSource`.
A cluster that a05afb7 had run kept its verdicts and its date under the new binary, and the upgrade then changed only the wallet with the Compound v1 event.

**Cost.** 84 terms instead of 78. A mainnet source needs 600,000 more blocks.

**Failed attempts.** The first plan gave new registries the date from the next rules version. Until then, a new registry would have run a series of 84 terms and answered with 78.
