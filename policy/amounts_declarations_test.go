package policy

import (
	"cmp"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/ledger"
)

// declaredAmounts maps each declaration to its amounts, as "label parameter [asset parameter or symbol]". The names are those of the
// protocols' repositories, which journal/decoded-amounts-check.md lists.
var declaredAmounts = map[string]string{
	// Aave v1
	"LiquidationCall(address indexed _collateral, address indexed _reserve, address indexed _user, uint _purchaseAmount, uint _liquidatedCollateralAmount," +
		" uint _accruedBorrowInterest, address _liquidator, bool _receiveAToken, uint _timestamp)": "repaid _purchaseAmount _reserve, seized _liquidatedCollateralAmount _collateral",
	// Aave v2 and v3, and Spark
	"LiquidationCall(address indexed collateralAsset, address indexed debtAsset, address indexed user, uint debtToCover, uint liquidatedCollateralAmount," +
		" address liquidator, bool receiveAToken)": "repaid debtToCover debtAsset, seized liquidatedCollateralAmount collateralAsset",
	"Borrow(address indexed reserve, address user, address indexed onBehalfOf, uint amount, uint borrowRateMode, uint borrowRate," +
		" uint16 indexed referral)": "borrowed amount reserve",
	"Borrow(address indexed reserve, address user, address indexed onBehalfOf, uint amount, uint8 interestRateMode, uint borrowRate," +
		" uint16 indexed referralCode)": "borrowed amount reserve",
	"Repay(address indexed reserve, address indexed user, address indexed repayer, uint amount)":                  "repaid amount reserve",
	"Repay(address indexed reserve, address indexed user, address indexed repayer, uint amount, bool useATokens)": "repaid amount reserve",
	"DeficitCreated(address indexed user, address indexed debtAsset, uint amountCreated)":                         "written off amountCreated debtAsset",
	// Aave v4
	"LiquidationCall(uint indexed collateralReserveId, uint indexed debtReserveId, address indexed user, address liquidator, bool receiveShares," +
		" uint debtAmountRestored, uint drawnSharesLiquidated, (int, int, uint) premiumDelta, uint collateralAmountRemoved," +
		" uint collateralSharesLiquidated, uint collateralSharesToLiquidator)": "repaid debtAmountRestored, seized collateralAmountRemoved",
	"Borrow(uint indexed reserveId, address indexed caller, address indexed user, uint drawnShares, uint drawnAmount)": "borrowed drawnAmount",
	"Repay(uint indexed reserveId, address indexed caller, address indexed user, uint drawnShares, uint totalAmountRepaid," +
		" (int, int, uint) premiumDelta)": "repaid totalAmountRepaid",
	// Compound v1, v2 and v3
	"BorrowLiquidated(address targetAccount, address assetBorrow, uint borrowBalanceBefore, uint borrowBalanceAccumulated, uint amountRepaid," +
		" uint borrowBalanceAfter, address liquidator, address assetCollateral, uint collateralBalanceBefore, uint collateralBalanceAccumulated," +
		" uint amountSeized, uint collateralBalanceAfter)": "repaid amountRepaid assetBorrow",
	"LiquidateBorrow(address liquidator, address borrower, uint repayAmount, address cTokenCollateral," +
		" uint seizeTokens)": "repaid repayAmount, seized seizeTokens cTokenCollateral",
	"Borrow(address borrower, uint borrowAmount, uint accountBorrows, uint totalBorrows)":                    "borrowed borrowAmount",
	"RepayBorrow(address payer, address borrower, uint repayAmount, uint accountBorrows, uint totalBorrows)": "repaid repayAmount",
	"AbsorbDebt(address indexed absorber, address indexed borrower, uint basePaidOut, uint usdValue)":        "credited basePaidOut",
	"AbsorbCollateral(address indexed absorber, address indexed borrower, address indexed asset, uint collateralAbsorbed," +
		" uint usdValue)": "seized collateralAbsorbed asset",
	// Morpho Blue, Midnight and the optimizers
	"Liquidate(bytes32 indexed id, address indexed caller, address indexed borrower, uint repaidAssets, uint repaidShares, uint seizedAssets," +
		" uint badDebtAssets, uint badDebtShares)": "repaid repaidAssets, seized seizedAssets, written off badDebtAssets",
	"Borrow(bytes32 indexed id, address caller, address indexed onBehalf, address indexed receiver, uint assets, uint shares)": "borrowed assets",
	"Repay(bytes32 indexed id, address indexed caller, address indexed onBehalf, uint assets, uint shares)":                    "repaid assets",
	"Liquidate(address caller, bytes32 indexed id_, address indexed collateral, uint seizedAssets, uint repaidUnits, address indexed borrower," +
		" bool postMaturityMode, address receiver, address payer, uint badDebt, uint latestLossFactor," +
		" uint latestContinuousFeeCredit)": "repaid repaidUnits, seized seizedAssets collateral, written off badDebt",
	"Liquidated(address _liquidator, address indexed _liquidated, address indexed _poolTokenBorrowed, uint _amountRepaid," +
		" address indexed _poolTokenCollateral, uint _amountSeized)": "repaid _amountRepaid, seized _amountSeized",
	"Liquidated(address indexed liquidator, address indexed borrower, address indexed underlyingBorrowed, uint amountLiquidated," +
		" address underlyingCollateral, uint amountSeized)": "repaid amountLiquidated underlyingBorrowed, seized amountSeized underlyingCollateral",
	// Liquity v1 and crvUSD
	"TroveLiquidated(address indexed _borrower, uint _debt, uint _coll, uint8 _operation)": "debt _debt LUSD, seized _coll ETH",
	"Liquidate(address indexed liquidator, address indexed user, uint collateral_received, uint stablecoin_received," +
		" uint debt)": "debt debt crvUSD, seized collateral_received, seized stablecoin_received crvUSD",
}

// decodeParameterNames decodes an event in which each word is the 1-based index of its parameter, and names the parameters that were read.
func decodeParameterNames(declared signature, contract common.Address) string {
	event := &ledger.Event{Contract: contract, Topics: []common.Hash{declared.computeLayout().Topic0}}
	names := []string{""}
	var data []byte
	for _, parameter := range declared.parameters {
		word := common.BigToHash(big.NewInt(int64(len(names))))
		names = append(names, parameter.name)
		if parameter.indexed {
			event.Topics = append(event.Topics, word)
			continue
		}
		for range parameter.wordCount {
			data = append(data, word[:]...)
		}
	}
	event.SetData(data)
	var texts []string
	for _, amount := range DecodeAmounts(event) {
		asset := cmp.Or(amount.Symbol, names[amount.Asset.Big().Int64()])
		texts = append(texts, strings.TrimSpace(amount.Label+" "+names[amount.Value.Int64()]+" "+asset))
	}
	return strings.Join(texts, ", ")
}

func TestAmountsAreReadFromTheirDeclaredParameters(t *testing.T) {
	// The Morpho optimizers' events have the same topic 0, and differ in their indexed parameters.
	getKey := func(layout EventLayout) string { return fmt.Sprint(layout.Signature, " ", layout.AddressSlots) }
	declarations, expected := map[string]signature{}, map[string]string{}
	for text, amounts := range declaredAmounts {
		declared, err := parseSignature(text)
		require.NoError(t, err)
		key := getKey(declared.computeLayout())
		declarations[key], expected[key] = declared, amounts
	}
	for protocol, layout := range listEvents {
		if len(amountFields[protocol.Name][layout.Name()]) == 0 {
			require.NotContains(t, expected, getKey(layout), "%s %s has no amount", protocol.Name, layout.Signature)
			continue
		}
		require.Contains(t, expected, getKey(layout), "declaredAmounts lacks %s", layout.Signature)
		require.Equal(t, expected[getKey(layout)], decodeParameterNames(declarations[getKey(layout)], protocol.Contracts[0]), "%s %s", protocol.Name, layout.Signature)
	}
}
