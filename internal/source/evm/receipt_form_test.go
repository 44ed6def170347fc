package evm

import (
	"encoding/json"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
)

func TestEachBlockIsFetchedInTheReceiptFormThatWorks(t *testing.T) {
	server := &provider{results: make(map[string][][]byte)}
	addResult := func(method string, result any) []byte {
		text, err := json.Marshal(result)
		require.NoError(t, err)
		server.results[method] = append(server.results[method], text)
		return text
	}
	failingMethods := []string{rawReceiptsMethod, jsonReceiptsMethod, rawReceiptsMethod}
	for height, block := range sourcetest.GenerateBlocks(t, len(failingMethods)) {
		var receipts []receipt
		require.NoError(t, json.Unmarshal(addResult(jsonReceiptsMethod, block.Receipts), &receipts))
		addResult(rawReceiptsMethod, encodeReceipts(receipts))
		addResult("eth_getBlockByNumber", block.Header)
		server.results[failingMethods[height]][height] = []byte("null")
	}
	listener := httptest.NewServer(server)
	defer listener.Close()
	endpoint := newTestEndpoint(t, listener.URL)
	for height := range failingMethods {
		blocks, err := endpoint.fetchInAnyForm(t.Context(), uint64(height), 1)
		require.NoError(t, err)
		require.Len(t, blocks[0].Events, 1)
	}
}
