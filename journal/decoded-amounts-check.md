# Check of the decoded amounts

The token addresses and most amount positions in `policy/amounts.go` were written from memory, and no test detected two swapped amounts. A model that did not write them checked them against the sources below.

## Findings

Every data word, asset slot, token address, number of decimals and explorer URL was right. Units and meanings were not:

| Finding | Change |
|---|---|
| Compound v3's `usdValue` was shown as USD. The WETH and wstETH markets price their base asset at a constant 1, so a liquidation of 10 ETH read "worth 10 USD". | The value is omitted. |
| Compound v3's `basePaidOut` was shown as repaid. It includes the collateral's surplus over the debt. | Its label is "credited". |
| crvUSD's `stablecoin_received` was omitted, so a fully soft-liquidated position read "seized 0". | It is shown. |
| Morpho Midnight's `badDebt` was omitted, so a pure write-off read "repaid 0, seized 0". | It is shown. |
| Arbitrum's USDT now has the symbol USD₮0. | It has that symbol. |

`TestAmountsAreReadFromTheirDeclaredParameters` pins each layout by its parameter names.

## Sources

| Subject | Repository and commit |
|---|---|
| Aave v1 to v4 | aave/aave-protocol@4b4545f, aave/protocol-v2@ce53c4a8, aave-dao/aave-v3-origin@86f4239f, aave/aave-v4@1feac3f66 |
| Compound v1 to v3 | compound-finance/compound-money-market@241541a, compound-protocol@a3214f6, comet@f766f515 with its deployment scripts |
| Morpho | morpho-org/morpho-blue@01908743, midnight@b0a79e73, morpho-optimizers@a5a6b860, morpho-aavev3-optimizer@2896a0f |
| Liquity v1, LUSD | liquity/dev@3e64ee1b |
| crvUSD | curvefi/curve-stablecoin@46438b06, and the four earlier deployments' commits in `policy/testdata/retired-markets.md` |
| The 17 token addresses, their chains and decimals | `tokenlist.json` of bgd-labs/aave-address-book@fb0ed002 |
| Explorers and their `/block/` route | ethereum-lists/chains (`eip155-1`, `-10`, `-8453` and `-42161`), and EIP-3091 |

In mainnet blocks 13004256, 14736713, 15072837 and 21773542, the amounts of nine events equal a `Transfer` of their asset in the same transaction: three liquidations, three borrows and a repayment of Aave v2, and one borrow each
of Aave v3 and Compound v2.

## Not checked

- Spark's repository was not opened. Its events have Aave v3's topic 0.
- No deployed bytecode was compared with these sources.
- The token table ignores the chain. The token list has no other asset at these addresses on any of its chains, but it is not exhaustive.
