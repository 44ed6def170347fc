package packedproof_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry/packedproof"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestOnlyTheExactEncodingOfAProofVerifies(t *testing.T) {
	state, event := registrytest.New(t), ledgertest.NewEvent(registrytest.Liquidation, registrytest.Borrower)
	state.AddBlocks(5, event, event, event)
	checkpoint, _ := state.View().LatestCheckpoint()
	expected := state.Chain.ProveEvent(ledger.Position{Height: 2, LogIndex: 1}, checkpoint.Height)
	packed := packedproof.Encode(expected)
	actual, err := packedproof.Decode(packed)
	require.NoError(t, err)
	require.Equal(t, expected.ToProto(), actual.ToProto())

	isValid := func(candidate []byte) bool {
		proof, err := packedproof.Decode(candidate)
		return err == nil && proof.Verify(state.Chain.Source, checkpoint) == nil
	}
	require.True(t, isValid(packed))
	for offset := range packed {
		require.False(t, isValid(packed[:offset]), "%d bytes", offset)
		packed[offset] ^= 0x81
		require.False(t, isValid(packed), "offset %d", offset)
		packed[offset] ^= 0x81
	}
	for extraCount := 1; extraCount <= 64; extraCount++ {
		require.False(t, isValid(append(packed, make([]byte, extraCount)...)), "%d extra bytes", extraCount)
	}
}
