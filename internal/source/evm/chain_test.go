package evm

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// runPattern matches three consecutive blocks from runStart.
	runPattern = "mainnet-1400001[012]"
	runStart   = 14_000_010
)

// syncOnce opens the chain in directory, syncs it from url and closes it.
func syncOnce(t *testing.T, directory, url string) (storedCount uint64, err error) {
	chain, err := OpenChain(t.Context(), directory, runStart, newTestEndpoint(t, url))
	require.NoError(t, err)
	nextHeight, _, err := chain.Sync(t.Context())
	require.NoError(t, chain.Close())
	return nextHeight - runStart, err
}

func newTestEndpoint(t testing.TB, url string) *Endpoint {
	endpoint, err := NewEndpoint(url, 0, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(endpoint.Close)
	endpoint.retryDelay = time.Millisecond
	return endpoint
}

func TestSyncStoresOnlyFinalizedBlocksAndResumes(t *testing.T) {
	blocks, directory := sourcetest.LoadBlocks(t, runPattern), t.TempDir()
	server := sourcetest.NewEndpoint(t, blocks)
	for _, finalizedCount := range []int{1, 1, 3} {
		server.SetBlock(rpc.FinalizedBlockNumber, blocks[finalizedCount-1])
		storedCount, err := syncOnce(t, directory, server.URL)
		require.NoError(t, err)
		require.EqualValues(t, finalizedCount, storedCount)
	}

	imported, _, err := ReadFiles(sourcetest.FindBlockFiles(t, runPattern)...)
	require.NoError(t, err)
	chain, err := OpenChain(t.Context(), directory, runStart, nil)
	require.NoError(t, err)
	defer chain.Close()
	requireStoredBlocks(t, chain, imported)
}

func requireStoredBlocks(t *testing.T, chain *Chain, expectedBlocks []ledger.Block) {
	for _, expected := range expectedBlocks {
		var stored ledger.Block
		require.NoError(t, chain.ReadBlock(expected.Height, &stored))
		require.Equal(t, expected.AppendPacked(nil), stored.AppendPacked(nil))
	}
}

func TestSyncStopsAtFaultyBlock(t *testing.T) {
	blocks := sourcetest.LoadBlocks(t, runPattern)
	server := sourcetest.NewEndpoint(t, blocks)
	for expectedError, faulty := range map[string]sourcetest.EVMBlock{
		"block 14000011: missing from the endpoint":            {},
		"block 14000011, with 0 receipts":                      {Header: blocks[1].Header},
		"block 14000011, with 98 receipts":                     {Header: blocks[1].Header, Receipts: blocks[1].Receipts[:98]},
		"block 14000011: the endpoint returned block 14000012": blocks[2],
	} {
		server.SetBlock(runStart+1, faulty)
		storedCount, err := syncOnce(t, t.TempDir(), server.URL)
		require.ErrorContains(t, err, expectedError)
		if faulty.Header == blocks[1].Header {
			require.EqualValues(t, 1, storedCount)
		} else {
			require.Zero(t, storedCount, "no header links the first block to the finalized one")
		}
	}
}

func TestSyncRejectsBlocksOffFinalizedChain(t *testing.T) {
	blocks := sourcetest.LoadBlocks(t, runPattern)
	forked := sourcetest.ForkBlocks(blocks, 1)
	for expectedError, served := range map[string][]sourcetest.EVMBlock{
		"expected the finalized hash":    forked,
		"block 14000012 has parent hash": {blocks[0], forked[1], blocks[2]},
	} {
		server := sourcetest.NewEndpoint(t, served)
		server.SetBlock(rpc.FinalizedBlockNumber, blocks[2])
		storedCount, err := syncOnce(t, t.TempDir(), server.URL)
		require.ErrorContains(t, err, expectedError)
		require.Zero(t, storedCount)
	}
}

func TestSyncRejectsEndpointThatContradictsStoredBlocks(t *testing.T) {
	blocks, directory := sourcetest.LoadBlocks(t, runPattern), t.TempDir()
	_, err := syncOnce(t, directory, sourcetest.NewEndpoint(t, blocks[:2]).URL)
	require.NoError(t, err)
	for expectedError, served := range map[string][]sourcetest.EVMBlock{
		"block 14000012: the endpoint lags, with the finalized height 14000010": blocks[:1],
		"fork: the endpoint has finalized the hash":                             sourcetest.ForkBlocks(blocks, 1),
	} {
		storedCount, err := syncOnce(t, directory, sourcetest.NewEndpoint(t, served).URL)
		require.ErrorContains(t, err, expectedError)
		require.EqualValues(t, 2, storedCount)
	}
}

func respondWithStatus(status int) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(status) }
}

func respondWithErrorCode(code int) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, `{"jsonrpc":"2.0","id":1,"error":{"code":%d,"message":"injected"}}`, code)
	}
}

func closeConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestTransientFailuresAreRetried(t *testing.T) {
	server := sourcetest.NewEndpoint(t, sourcetest.LoadBlocks(t, "mainnet-14000010"))
	endpoint := newTestEndpoint(t, server.URL)
	endpoint.requestTimeout = time.Second
	for name, fault := range map[string]http.HandlerFunc{
		"HTTP 429":            respondWithStatus(http.StatusTooManyRequests),
		"HTTP 503":            respondWithStatus(http.StatusServiceUnavailable),
		"JSON-RPC rate limit": respondWithErrorCode(-32005),
		"provider rate limit": respondWithErrorCode(-32007),
		"proxy rate limit":    respondWithErrorCode(-32016),
		"JSON-RPC timeout":    respondWithErrorCode(-32002),
		"closed connection":   closeConnection,
		"no response": func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		},
	} {
		server.InjectFaults(fault)
		blocks, _, err := endpoint.FetchBlocks(t.Context(), runStart)
		require.NoError(t, err, name)
		require.Len(t, blocks, 1, name)
	}
}

func TestPermanentFailuresAreNotRetried(t *testing.T) {
	server := sourcetest.NewEndpoint(t, sourcetest.LoadBlocks(t, "mainnet-14000010"))
	for _, fault := range []http.HandlerFunc{respondWithStatus(http.StatusUnauthorized), respondWithErrorCode(-32601)} {
		endpoint := newTestEndpoint(t, server.URL)
		_, err := endpoint.CheckChainID(t.Context())
		require.NoError(t, err)
		server.InjectFaults(fault)
		_, _, err = endpoint.FetchBlocks(t.Context(), runStart)
		require.ErrorContains(t, err, "block 14000010")
	}
}

func TestErrorOmitsTheURLAndTheEndpointsText(t *testing.T) {
	blocks := sourcetest.LoadBlocks(t, "mainnet-14000010")
	for expectedError, fault := range map[string]http.HandlerFunc{
		"EOF": closeConnection,
		"HTTP status 403 Forbidden": func(response http.ResponseWriter, request *http.Request) {
			http.Error(response, "no access to "+request.URL.Path, http.StatusForbidden)
		},
		"JSON-RPC error -32000": func(response http.ResponseWriter, request *http.Request) {
			fmt.Fprintf(response, `{"jsonrpc":"2.0","id":1,"error":{"code":-32000,"message":%q}}`, request.URL.Path)
		},
		"not JSON": func(response http.ResponseWriter, request *http.Request) {
			fmt.Fprint(response, "<p>", request.URL.Path)
		},
		"HTTP status 307 Temporary Redirect": func(response http.ResponseWriter, request *http.Request) {
			http.Redirect(response, request, request.URL.Path, http.StatusTemporaryRedirect)
		},
		"higher --first-height": respondWithErrorCode(4444),
	} {
		server := sourcetest.NewEndpoint(t, blocks)
		server.InjectFaults(slices.Repeat([]http.HandlerFunc{fault}, 100)...)
		_, err := syncOnce(t, t.TempDir(), server.URL+"/v3/api-key")
		require.ErrorContains(t, err, "block 14000010")
		require.ErrorContains(t, err, expectedError)
		require.NotContains(t, err.Error(), "api-key")
		require.NotContains(t, err.Error(), "127.0.0.1")
	}
}

func TestEndpointOfAnotherChainSuppliesNoBlocks(t *testing.T) {
	server := sourcetest.NewEndpoint(t, sourcetest.LoadBlocks(t, runPattern))
	server.ChainID.Store(8453)
	endpoint := newTestEndpoint(t, server.URL)
	endpoint.chainID = 1
	blocks, _, err := endpoint.FetchBlocks(t.Context(), runStart)
	require.ErrorContains(t, err, "the endpoint serves chain 8453, but the source's chain is 1")
	require.Empty(t, blocks)
}

func TestOnlyMainnetBlocksMatchItsSchedule(t *testing.T) {
	paths := sourcetest.FindBlockFiles(t, "*")
	for i, block := range sourcetest.LoadBlocks(t, "*") {
		require.Equal(t, strings.Contains(paths[i], "/mainnet-"), matchesMainnetSchedule(block.Header.Number.Uint64(), block.Header.Time), paths[i])
	}
}

func TestAppendBlocksAcceptsOnlyContinuation(t *testing.T) {
	blocks, _, err := ReadFiles(sourcetest.FindBlockFiles(t, runPattern)...)
	require.NoError(t, err)
	chain, err := OpenChain(t.Context(), t.TempDir(), runStart, nil)
	require.NoError(t, err)
	defer chain.Close()

	require.ErrorContains(t, chain.AppendBlocks(blocks[1:]), "block 14000010 is missing")
	require.ErrorContains(t, chain.AppendBlocks([]ledger.Block{{Height: 5}}), "below the source's first height")
	for _, overlapping := range [][]ledger.Block{blocks[:2], blocks[:1], blocks[1:]} {
		require.NoError(t, chain.AppendBlocks(overlapping))
	}
	require.ErrorContains(t, chain.AppendBlocks([]ledger.Block{{Height: runStart}}), "expected the stored hash")
	require.EqualValues(t, runStart+3, chain.records.NextHeight())
}
