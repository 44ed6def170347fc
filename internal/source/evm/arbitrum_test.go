package evm

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
)

const arbitrumClassicPattern = "../arbitrum-classic/arbitrum-19000174"

func TestArbitrumClassicBlockImportsFromEitherKindOfNode(t *testing.T) {
	blocks, _, err := ReadFiles(sourcetest.FindBlockFiles(t, arbitrumClassicPattern)...)
	require.NoError(t, err)
	require.EqualValues(t, 19_000_174, blocks[0].Height)

	served := sourcetest.LoadBlocks(t, arbitrumClassicPattern)
	for _, receipt := range served[0].Receipts {
		receipt["type"], receipt["status"] = "0x78", "0x1"
	}
	fetched, _, err := newTestEndpoint(t, sourcetest.NewEndpoint(t, served).URL).FetchBlocks(t.Context(), 19_000_174)
	require.NoError(t, err)
	require.Equal(t, blocks, fetched)

	served[0].Receipts[0]["logs"] = []receiptLog{{}}
	text, err := json.Marshal(served[0])
	require.NoError(t, err)
	_, _, err = parseBlockFile(text)
	require.ErrorIs(t, err, errRootMismatch)
}
