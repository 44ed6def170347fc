package policy

import (
	"cmp"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

// Amount is a quantity that an event of a listed protocol states.
type Amount struct {
	// Label is a verb such as "repaid" or "seized".
	Label string
	// Value is in the asset's base units.
	Value *big.Int
	// Asset is zero if the event does not name it. Symbol is empty unless the asset and its Decimals are known.
	Asset    common.Address
	Symbol   string
	Decimals int
}

// String returns a text such as "repaid 1250.5 USDC" or "seized 7 base units of 0x...".
func (a Amount) String() string {
	switch {
	case a.Symbol != "":
		scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(a.Decimals)), nil)
		number := strings.TrimSuffix(strings.TrimRight(new(big.Rat).SetFrac(a.Value, scale).FloatString(a.Decimals), "0"), ".")
		return a.Label + " " + number + " " + a.Symbol
	case a.Asset != common.Address{}:
		return a.Label + " " + a.Value.String() + " base units of " + a.Asset.Hex()
	default:
		return a.Label + " " + a.Value.String() + " base units"
	}
}

// Token is a known asset. It has at least one decimal.
type Token struct {
	Symbol   string `json:"symbol"`
	Decimals int    `json:"decimals"`
}

// AmountField locates an Amount in an event.
type AmountField struct {
	Label    string `json:"label"`
	DataWord int    `json:"dataWord"`
	// Either AssetSlot has the asset's address, or the asset is always FixedToken, or neither is set.
	AssetSlot  claim.Slot `json:"assetSlot"`
	FixedToken Token      `json:"fixedToken,omitzero"`
}

func defineAmount(label string, dataWord int, assetSlot claim.Slot) AmountField {
	return AmountField{Label: label, DataWord: dataWord, AssetSlot: assetSlot}
}

var (
	aaveAmounts = map[string][]AmountField{
		"LiquidationCall": {defineAmount("repaid", 0, claim.Topic2), defineAmount("seized", 1, claim.Topic1)},
		"Borrow":          {defineAmount("borrowed", 1, claim.Topic1)},
		"Repay":           {defineAmount("repaid", 0, claim.Topic1)},
		"DeficitCreated":  {defineAmount("written off", 0, claim.Topic2)},
	}

	// amountFields is keyed by the protocol's name and the event's.
	amountFields = map[string]map[string][]AmountField{
		"aave-v1": aaveAmounts, "aave-v2": aaveAmounts, "aave-v3": aaveAmounts, "spark": aaveAmounts,
		"aave-v4": {
			"LiquidationCall": {defineAmount("repaid", 2, 0), defineAmount("seized", 7, 0)},
			"Borrow":          {defineAmount("borrowed", 1, 0)},
			"Repay":           {defineAmount("repaid", 1, 0)},
		},
		"compound-v1": {"BorrowLiquidated": {defineAmount("repaid", 4, claim.Data0+1)}},
		"compound-v2": {
			"LiquidateBorrow": {defineAmount("repaid", 2, 0), defineAmount("seized", 4, claim.Data0+3)},
			"Borrow":          {defineAmount("borrowed", 1, 0)},
			"RepayBorrow":     {defineAmount("repaid", 2, 0)},
		},
		// usdValue is omitted: its unit is that of the market's price feeds, such as ETH. basePaidOut can exceed the debt.
		"compound-v3": {
			"AbsorbDebt":       {defineAmount("credited", 0, 0)},
			"AbsorbCollateral": {defineAmount("seized", 0, claim.Topic3)},
		},
		"morpho-blue": {
			"Liquidate": {defineAmount("repaid", 0, 0), defineAmount("seized", 2, 0), defineAmount("written off", 3, 0)},
			"Borrow":    {defineAmount("borrowed", 1, 0)},
			"Repay":     {defineAmount("repaid", 0, 0)},
		},
		"morpho-midnight":      {"Liquidate": {defineAmount("repaid", 2, 0), defineAmount("seized", 1, claim.Topic2), defineAmount("written off", 6, 0)}},
		"morpho-optimizers-v2": {"Liquidated": {defineAmount("repaid", 1, 0), defineAmount("seized", 2, 0)}},
		"morpho-optimizer-v3":  {"Liquidated": {defineAmount("repaid", 0, claim.Topic3), defineAmount("seized", 2, claim.Data0+1)}},
		"liquity-v1":           {"TroveLiquidated": {{"debt", 0, 0, Token{"LUSD", 18}}, {"seized", 1, 0, Token{"ETH", 18}}}},
		"crvusd":               {"Liquidate": {{"debt", 2, 0, Token{"crvUSD", 18}}, defineAmount("seized", 0, 0), {"seized", 1, 0, Token{"crvUSD", 18}}}},
	}
)

// tokens has the most borrowed assets of the chains with built-in policies. No address is another asset on another of them.
var tokens = defineTokens(map[Token][]string{
	{"WETH", 18}: {"0xC02aaA39b223FE8D0A0e5C4F27eAD9083C756Cc2", "0x4200000000000000000000000000000000000006", "0x82aF49447D8a07e3bd95BD0d56f35241523fBab1"},
	{"USDC", 6}: {
		"0xA0b86991c6218b36c1d19D4a2e9Eb0cE3606eB48", "0x833589fCD6eDb6E08f4c7C32D4f71b54bdA02913",
		"0x0b2C639c533813f4Aa9D7837CAf62653d097Ff85", "0xaf88d065e77c8cC2239327C5EDb3A432268e5831",
	},
	{"USDT", 6}:    {"0xdAC17F958D2ee523a2206206994597C13D831ec7", "0x94b008aA00579c1307B0EF2c499aD98a8ce58e58"},
	{"USD₮0", 6}:   {"0xFd086bC7CD5C481DCC9C85ebE478A1C0b69FCbb9"},
	{"DAI", 18}:    {"0x6B175474E89094C44Da98b954EedeAC495271d0F", "0xDA10009cBd5D07dd0CeCc66161FC93D7c9000da1"},
	{"WBTC", 8}:    {"0x2260FAC5E5542a773Aa44fBCfeDf7C193bc2C599", "0x68f180fcCe6836688e9084f035309E29Bf0A2095", "0x2f2a2543B76A4166549F7aaB2e75Bef0aefC5B0f"},
	{"cbBTC", 8}:   {"0xcbB7C0000aB88B473b1f5aFd9ef808440eed33Bf"},
	{"wstETH", 18}: {"0x7f39C581F595B53c5cb19bD0b3f8dA6c935E2Ca0"},
})

func defineTokens(addresses map[Token][]string) map[common.Address]Token {
	defined := map[common.Address]Token{}
	for asset, texts := range addresses {
		for _, address := range defineContracts(texts...) {
			defined[address] = asset
		}
	}
	return defined
}

// DecodeAmounts returns the amounts of an event of a listed protocol. It returns none for another event, or one without the expected layout.
func DecodeAmounts(event *ledger.Event) (amounts []Amount) {
	for protocol, layout := range listEvents {
		if len(event.Topics) != layout.TopicCount || layout.Topic0 != event.Topics[0] ||
			int(event.DataLength) != layout.DataWordCount*common.HashLength || !slices.Contains(protocol.Contracts, event.Contract) {
			continue
		}
		getDataWord := func(index int) []byte { return event.DataPrefix[index*common.HashLength:][:common.HashLength] }
		for _, field := range amountFields[protocol.Name][layout.Name()] {
			amount := Amount{Label: field.Label, Value: new(big.Int).SetBytes(getDataWord(field.DataWord))}
			if field.AssetSlot >= claim.Data0 {
				amount.Asset = common.BytesToAddress(getDataWord(int(field.AssetSlot - claim.Data0)))
			} else if field.AssetSlot != 0 {
				amount.Asset = common.BytesToAddress(event.Topics[field.AssetSlot][:])
			}
			asset := cmp.Or(field.FixedToken, tokens[amount.Asset])
			amount.Symbol, amount.Decimals = asset.Symbol, asset.Decimals
			amounts = append(amounts, amount)
		}
		break
	}
	return amounts
}

var blockExplorerURLs = map[Chain]string{
	Mainnet: "https://etherscan.io", OPMainnet: "https://optimistic.etherscan.io", Base: "https://basescan.org", Arbitrum: "https://arbiscan.io",
}

// GetBlockURL returns the page of a block in the chain's public explorer, or "" for a chain without built-in policies.
func (c Chain) GetBlockURL(height uint64) string {
	if blockExplorerURLs[c] == "" {
		return ""
	}
	return blockExplorerURLs[c] + "/block/" + strconv.FormatUint(height, 10)
}
