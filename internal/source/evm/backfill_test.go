package evm

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
)

// provider serves a long chain that repeats the receipts of real blocks. Its answers are encoded beforehand.
type provider struct {
	latency                      time.Duration
	lacksRawReceipts             bool
	batchLimit, concurrencyLimit int
	// refuseRequest may answer a request of callCount calls with a failure, and reports whether it did.
	refuseRequest func(response http.ResponseWriter, request *http.Request, callCount int) bool

	// results maps a method to its result at each height.
	results                                       map[string][][]byte
	inFlightCount, refusedCount, receiptCallCount atomic.Int64
}

func (p *provider) startServing(t testing.TB, blockCount int, patterns ...string) (url string) {
	encode := func(value any) []byte {
		text, err := json.Marshal(value)
		require.NoError(t, err)
		return text
	}
	var samples []sourcetest.EVMBlock
	var raw, decoded [][]byte
	for _, pattern := range patterns {
		sample := sourcetest.LoadBlocks(t, pattern)[0]
		var receipts []receipt
		require.NoError(t, json.Unmarshal(encode(sample.Receipts), &receipts))
		samples, raw, decoded = append(samples, sample), append(raw, encode(encodeReceipts(receipts))), append(decoded, encode(sample.Receipts))
	}
	p.results = map[string][][]byte{"eth_chainId": {[]byte(`"0x539"`)}}
	parent := samples[0].Header
	for height := range blockCount {
		sampleIndex := height % len(samples)
		header := types.CopyHeader(samples[sampleIndex].Header)
		header.Number, header.Time, header.ParentHash, parent = big.NewInt(int64(height)), uint64(height), parent.Hash(), header
		var hashes []any
		for _, receipt := range samples[sampleIndex].Receipts {
			hashes = append(hashes, receipt["transactionHash"])
		}
		block := fmt.Appendf(nil, `{"transactions":%s,%s`, encode(hashes), encode(header)[1:])
		for method, result := range map[string][]byte{"eth_getBlockByNumber": block, rawReceiptsMethod: raw[sampleIndex], jsonReceiptsMethod: decoded[sampleIndex]} {
			p.results[method] = append(p.results[method], result)
		}
	}
	server := httptest.NewServer(p)
	t.Cleanup(server.Close)
	return server.URL
}

func (p *provider) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	prefix, suffix := "[", "]"
	if !bytes.HasPrefix(body, []byte(prefix)) {
		body, prefix, suffix = fmt.Appendf(nil, "[%s]", body), "", ""
	}
	var calls []call
	_ = json.Unmarshal(body, &calls)
	if p.refuseRequest != nil && p.refuseRequest(response, request, len(calls)) {
		return
	}
	isOverloaded := p.inFlightCount.Add(1) > int64(p.concurrencyLimit) && p.concurrencyLimit > 0
	if !isOverloaded {
		time.Sleep(p.latency)
	}
	if p.inFlightCount.Add(-1); isOverloaded || p.batchLimit > 0 && len(calls) > p.batchLimit {
		p.refusedCount.Add(1)
		respondWithErrorCode(map[bool]int{true: -32007, false: -32600}[isOverloaded])(response, request)
		return
	}
	for _, next := range calls {
		fmt.Fprintf(response, `%s{"jsonrpc":"2.0","id":%d,`, prefix, next.ID)
		p.writeResult(response, next)
		prefix = "},"
	}
	fmt.Fprint(response, "}", suffix)
}

func (p *provider) writeResult(response io.Writer, request call) {
	results, height := p.results[request.Method], int64(0)
	if len(request.Params) > 0 {
		if selector, isObject := request.Params[0].(map[string]any); isObject {
			request.Params[0] = selector["blockNumber"]
		}
		if height, _ = strconv.ParseInt(request.Params[0].(string), 0, 64); request.Params[0] == "finalized" {
			height = int64(len(results) - 1)
		}
	}
	if request.Method == rawReceiptsMethod && p.lacksRawReceipts {
		fmt.Fprintf(response, `"error":{"code":%d}`, methodNotFoundCode)
		return
	}
	if request.Method == rawReceiptsMethod || request.Method == jsonReceiptsMethod {
		p.receiptCallCount.Add(1)
	}
	fmt.Fprint(response, `"result":`)
	_, _ = response.Write(results[height])
}

func fetchAll(t testing.TB, endpoint *Endpoint) (blockCount, eventCount int) {
	for isBehind := true; isBehind; {
		blocks, hasMore, err := endpoint.FetchBlocks(t.Context(), uint64(blockCount))
		require.NoError(t, err)
		for _, block := range blocks {
			require.EqualValues(t, blockCount, block.Height)
			blockCount, eventCount = blockCount+1, eventCount+len(block.Events)
		}
		isBehind = hasMore
	}
	return blockCount, eventCount
}

func TestBackfillAdaptsToTheEndpoint(t *testing.T) {
	const servedCount = 1200
	for name, server := range map[string]*provider{
		"no limit": {}, "no raw receipts": {lacksRawReceipts: true}, "no batches": {batchLimit: 1}, "small batches": {batchLimit: 3},
		"few requests": {concurrencyLimit: 8, latency: 5 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Every other block has one event, and the rest have no receipt.
			blockCount, eventCount := fetchAll(t, newTestEndpoint(t, server.startServing(t, servedCount, "mainnet-15537393", "mainnet-1000")))
			require.Equal(t, servedCount, blockCount)
			require.Equal(t, servedCount/2, eventCount)
			require.EqualValues(t, servedCount/2, server.receiptCallCount.Load())
			require.Less(t, server.refusedCount.Load(), int64(servedCount/10))
		})
	}
}

var benchmarkPatterns = []string{"mainnet-17062257", "mainnet-19426586", "mainnet-21773542", "mainnet-22869878"}

// BenchmarkBackfill reads blocks with a mean of 214 receipts and 480 logs from an endpoint that is 50 ms away.
func BenchmarkBackfill(b *testing.B) {
	measure := func(name string, blockCount int, lacksRawReceipts bool, backfill func(b *testing.B, url string, blockCount int)) {
		b.Run(name, func(b *testing.B) {
			server := &provider{latency: 50 * time.Millisecond, lacksRawReceipts: lacksRawReceipts}
			url := server.startServing(b, blockCount, benchmarkPatterns...)
			for b.Loop() {
				backfill(b, url, blockCount)
			}
			b.ReportMetric(float64(b.N*blockCount)/b.Elapsed().Seconds(), "blocks/s")
		})
	}
	binary := devnettest.BuildBinary(b)
	for _, form := range []string{"raw", "json"} {
		measure("fetch/"+form, 10_000, form == "json", func(b *testing.B, url string, _ int) { fetchAll(b, newTestEndpoint(b, url)) })
		measure("source/"+form, 10_000, form == "json", func(b *testing.B, url string, _ int) {
			output, err := exec.CommandContext(b.Context(), binary, "source", "build", "--data-dir", b.TempDir(), "--rpc-url", url).CombinedOutput()
			require.NoError(b, err, "%s", output)
		})
	}
	measure("ethclient/1", 50, true, func(b *testing.B, url string, blockCount int) { fetchWithEthclient(b, url, blockCount, 1) })
	measure("ethclient/128", 2000, true, func(b *testing.B, url string, blockCount int) { fetchWithEthclient(b, url, blockCount, 128) })
}

func fetchWithEthclient(b *testing.B, url string, blockCount, goroutineCount int) {
	client, err := ethclient.Dial(url)
	require.NoError(b, err)
	defer client.Close()
	group, ctx := errgroup.WithContext(b.Context())
	group.SetLimit(goroutineCount)
	for height := range int64(blockCount) {
		group.Go(func() error {
			header, err := client.HeaderByNumber(ctx, big.NewInt(height))
			if err != nil {
				return err
			}
			receipts, err := client.BlockReceipts(ctx, rpc.BlockNumberOrHashWithNumber(rpc.BlockNumber(height)))
			if err == nil && types.DeriveSha(types.Receipts(receipts), trie.NewStackTrie(nil)) != header.ReceiptHash {
				return errRootMismatch
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
}
