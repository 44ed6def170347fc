package policy

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestAaveLiquidationIsDecodedInItsAssets(t *testing.T) {
	usdc, unlisted := common.HexToHash("0xA0b86991c6218b36c1d19D4a2e9Eb0cE3606eB48"), common.HexToHash("0x11")
	event := &ledger.Event{Contract: defineContracts("0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E2")[0], Topics: []common.Hash{aaveLiquidation.Topic0, unlisted, usdc, {}}}
	for repaid, expected := range map[int64]string{1_250_500_000: "1250.5", 100_000_000: "100", 1: "0.000001", 0: "0"} {
		event.SetData(slices.Concat(common.BigToHash(big.NewInt(repaid)).Bytes(), common.BigToHash(big.NewInt(7)).Bytes(), make([]byte, 64)))
		require.Equal(t, "[repaid "+expected+" USDC seized 7 base units of 0x0000000000000000000000000000000000000011]", fmt.Sprint(DecodeAmounts(event)))
	}
	event.SetData(make([]byte, 32))
	require.Empty(t, DecodeAmounts(event), "the data is truncated")
	require.Empty(t, DecodeAmounts(new(ledger.Event)))
}

func TestAmountFieldsFitTheDeclarations(t *testing.T) {
	for protocol, layout := range listEvents {
		fields := amountFields[protocol.Name][layout.Name()]
		require.True(t, len(fields) > 0 || layout.Kind != Liquidation, "%s %s has no amount", protocol.Name, layout.Name())
		for _, field := range fields {
			require.Less(t, field.DataWord, min(layout.DataWordCount, ledger.DataPrefixSize/common.HashLength), layout.Signature)
			require.False(t, layout.AddressSlots.Has(claim.Data0+claim.Slot(field.DataWord)), layout.Signature)
			require.True(t, field.AssetSlot == 0 || layout.AddressSlots.Has(field.AssetSlot) && field.AssetSlot != layout.BorrowerSlot, layout.Signature)
		}
	}
}
