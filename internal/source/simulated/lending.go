package simulated

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// lendingProtocol holds the event layouts of a protocol on Ethereum mainnet. The borrower is the sender of a
// borrow or a repayment, and the counterparty of a liquidation.
type lendingProtocol struct {
	borrow, repay layout
	liquidation   []layout
}

var (
	aaveLiquidation = []layout{newLayout(market, "LiquidationCall(address,address,address,uint256,uint256,address,bool)",
		[]role{wrappedEther, token, counterparty}, amount, amount, sender, smallInteger)}

	aaveV2 = lendingProtocol{
		borrow: newLayout(market, "Borrow(address,address,address,uint256,uint256,uint256,uint16)",
			[]role{token, sender, smallInteger}, sender, amount, smallInteger, amount),
		repay:       newLayout(market, "Repay(address,address,address,uint256)", []role{token, sender, sender}, amount),
		liquidation: aaveLiquidation,
	}
	aaveV3 = lendingProtocol{
		borrow: newLayout(market, "Borrow(address,address,address,uint256,uint8,uint256,uint16)",
			[]role{token, sender, smallInteger}, sender, amount, smallInteger, amount),
		repay:       newLayout(market, "Repay(address,address,address,uint256,bool)", []role{token, sender, sender}, amount, smallInteger),
		liquidation: aaveLiquidation,
	}
	aaveV4 = lendingProtocol{
		borrow: newLayout(market, "Borrow(uint256,address,address,uint256,uint256)", []role{smallInteger, sender, sender}, amount, amount),
		repay: newLayout(market, "Repay(uint256,address,address,uint256,uint256,(int256,int256,uint256))",
			[]role{smallInteger, sender, sender}, amount, amount, amount, amount, amount),
		liquidation: []layout{newLayout(market,
			"LiquidationCall(uint256,uint256,address,address,bool,uint256,uint256,(int256,int256,uint256),uint256,uint256,uint256)",
			[]role{smallInteger, smallInteger, counterparty},
			sender, smallInteger, amount, amount, amount, amount, amount, amount).withRest(64)},
	}
	compoundV2 = lendingProtocol{
		borrow: newLayout(market, "Borrow(address,uint256,uint256,uint256)", nil, sender, amount, amount, amount),
		repay:  newLayout(market, "RepayBorrow(address,address,uint256,uint256,uint256)", nil, sender, sender, amount, amount, amount),
		liquidation: []layout{
			newLayout(market, "LiquidateBorrow(address,address,uint256,address,uint256)", nil, sender, counterparty, amount, market, amount),
		},
	}
	compoundV3 = lendingProtocol{
		borrow: newLayout(market, "Withdraw(address,address,uint256)", []role{sender, sender}, amount),
		repay:  newLayout(market, "Supply(address,address,uint256)", []role{sender, sender}, amount),
		liquidation: []layout{
			newLayout(market, "AbsorbCollateral(address,address,address,uint256,uint256)", []role{sender, counterparty, wrappedEther}, amount, amount),
			newLayout(market, "AbsorbDebt(address,address,uint256,uint256)", []role{sender, counterparty}, amount, amount),
		},
	}
	morphoBlue = lendingProtocol{
		borrow: newLayout(market, "Borrow(bytes32,address,address,address,uint256,uint256)", []role{identifier, sender, sender}, sender, amount, amount),
		repay:  newLayout(market, "Repay(bytes32,address,address,uint256,uint256)", []role{identifier, sender, sender}, amount, amount),
		liquidation: []layout{newLayout(market, "Liquidate(bytes32,address,address,uint256,uint256,uint256,uint256,uint256)",
			[]role{identifier, sender, counterparty}, amount, amount, amount, amount, amount)},
	}
)

type lendingMarket struct {
	protocol lendingProtocol
	address  common.Address
	weight   int
}

// lendingMarkets lists the markets by chain id. Any other chain has those of Ethereum mainnet. It is independent of package
// policy: a policy gains markets, but an attested block must never change.
var lendingMarkets = map[uint64][]lendingMarket{
	1: {
		{aaveV2, common.HexToAddress("0x7d2768dE32b0b80b7a3454c06BdAc94A69DDc7A9"), 2},
		{aaveV3, common.HexToAddress("0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E2"), 4},
		{aaveV3, common.HexToAddress("0xC13e21B648A5Ee794902342038FF3aDAB66BE987"), 1}, // Spark
		{aaveV4, common.HexToAddress("0x94e7A5dCbE816e498b89aB752661904E2F56c485"), 1},
		{compoundV2, common.HexToAddress("0x39AA39c021dfbaE8faC545936693aC917d5E7563"), 1},
		{compoundV2, common.HexToAddress("0x5d3a536E4D6DbD6114cc1Ead35777bAB948E3643"), 1},
		{compoundV3, common.HexToAddress("0xc3d688B66703497DAA19211EEdff47f25384cdc3"), 1},
		{morphoBlue, common.HexToAddress("0xBBBBBbbBBb9cC5e90e3b3Af64bdAF62C37EEFFCb"), 1},
	},
	10: {
		{aaveV3, common.HexToAddress("0x794a61358D6845594F94dc1DB02A252b5b4814aD"), 8},
		{compoundV3, common.HexToAddress("0x2e44e174f7D53F0212823acC11C01A11d58c5bCB"), 2},
		{morphoBlue, common.HexToAddress("0xce95AfbB8EA029495c66020883F87aaE8864AF92"), 2},
	},
	8453: {
		{aaveV3, common.HexToAddress("0xA238Dd80C259a72e81d7e4664a9801593F98d1c5"), 8},
		{compoundV3, common.HexToAddress("0xb125E6687d4313864e53df431d5425969c15Eb2F"), 2},
		{morphoBlue, common.HexToAddress("0xBBBBBbbBBb9cC5e90e3b3Af64bdAF62C37EEFFCb"), 2},
	},
	42161: {
		{aaveV3, common.HexToAddress("0x794a61358D6845594F94dc1DB02A252b5b4814aD"), 8},
		{compoundV3, common.HexToAddress("0x9c4ec768c28520B50860ea7a15bd7213a9fF58bf"), 2},
		{morphoBlue, common.HexToAddress("0x6c247b1F6182318877311737BaC0844bAa518F5e"), 2},
	},
}

func listLoanKinds(markets []lendingMarket) []transactionKind {
	var kinds []transactionKind
	for _, lender := range markets {
		borrow := []layout{newTransfer(token, market, sender), lender.protocol.borrow}
		repay := []layout{newTransfer(token, sender, market), lender.protocol.repay}
		kinds = append(kinds,
			transactionKind{weight: lender.weight, market: lender.address, events: borrow},
			transactionKind{weight: lender.weight, market: lender.address, events: repay})
	}
	return kinds
}

func listLiquidationKinds(markets []lendingMarket) []transactionKind {
	var kinds []transactionKind
	transfers := []layout{newTransfer(token, sender, market), newTransfer(wrappedEther, market, sender)}
	for _, lender := range markets {
		events := slices.Concat(transfers, lender.protocol.liquidation)
		kinds = append(kinds, transactionKind{weight: lender.weight, market: lender.address, events: events})
	}
	return kinds
}
