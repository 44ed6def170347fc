package sourcetest

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
)

// FindBlockFiles returns the sorted paths of the real blocks whose names match pattern. It skips the test if
// ../shared/testdata/evm is absent from beside the repository.
func FindBlockFiles(t testing.TB, pattern string) []string {
	t.Helper()
	moduleFile, err := exec.CommandContext(t.Context(), "go", "env", "GOMOD").Output()
	require.NoError(t, err)
	directory := filepath.Join(filepath.Dir(string(moduleFile)), "../shared/testdata/evm")
	if _, err := os.Stat(directory); err != nil {
		t.Skipf("the real EVM blocks are not available: %v", err)
	}
	paths, err := filepath.Glob(filepath.Join(directory, pattern+".json.gz"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

// EVMBlock is the content of a block file.
type EVMBlock struct {
	Header   *types.Header    `json:"block"`
	Receipts []map[string]any `json:"receipts"`
}

// LoadBlocks decodes the files that FindBlockFiles returns.
func LoadBlocks(t testing.TB, pattern string) []EVMBlock {
	t.Helper()
	paths := FindBlockFiles(t, pattern)
	blocks := make([]EVMBlock, len(paths))
	for i, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		reader, err := gzip.NewReader(file)
		require.NoError(t, err)
		require.NoError(t, errors.Join(json.NewDecoder(reader).Decode(&blocks[i]), file.Close()))
	}
	return blocks
}

// ForkBlocks returns a valid chain that shares the first sharedCount of blocks and then has other hashes.
func ForkBlocks(blocks []EVMBlock, sharedCount int) []EVMBlock {
	forked := blocks[:sharedCount:sharedCount]
	for _, block := range blocks[sharedCount:] {
		block.Header = types.CopyHeader(block.Header)
		block.Header.Extra, block.Header.ParentHash = []byte("fork"), forked[len(forked)-1].Header.Hash()
		forked = append(forked, block)
	}
	return forked
}

// Endpoint is a JSON-RPC server on loopback. It is safe for concurrent use.
type Endpoint struct {
	URL string
	// ChainID is the answer to eth_chainId. It starts as that of Ethereum mainnet.
	ChainID atomic.Uint64
	// ReceiptCallCount counts the calls of eth_getBlockReceipts.
	ReceiptCallCount atomic.Int64

	mutex  sync.Mutex
	blocks map[rpc.BlockNumber]EVMBlock
	faults []http.HandlerFunc
}

// NewEndpoint serves blocks until the test ends.
func NewEndpoint(t testing.TB, blocks []EVMBlock) *Endpoint {
	endpoint := &Endpoint{}
	endpoint.SetBlocks(blocks)
	endpoint.ChainID.Store(1)
	methods := rpc.NewServer()
	require.NoError(t, methods.RegisterName("eth", ethService{endpoint}))
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		endpoint.takeHandler(methods).ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	endpoint.URL = server.URL
	return endpoint
}

// SetBlocks replaces the chain, and makes its last block the finalized one.
func (e *Endpoint) SetBlocks(blocks []EVMBlock) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.blocks = map[rpc.BlockNumber]EVMBlock{rpc.FinalizedBlockNumber: blocks[len(blocks)-1]}
	for _, block := range blocks {
		e.blocks[rpc.BlockNumber(block.Header.Number.Int64())] = block
	}
}

// SetBlock sets the answer for one height or tag. The zero block gives null results.
func (e *Endpoint) SetBlock(number rpc.BlockNumber, block EVMBlock) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.blocks[number] = block
}

// InjectFaults makes each of faults answer one of the next requests.
func (e *Endpoint) InjectFaults(faults ...http.HandlerFunc) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.faults = append(e.faults, faults...)
}

func (e *Endpoint) takeHandler(fallback http.Handler) http.Handler {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.faults) == 0 {
		return fallback
	}
	fault := e.faults[0]
	e.faults = e.faults[1:]
	return fault
}

func (e *Endpoint) getBlock(number rpc.BlockNumber) EVMBlock {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.blocks[number]
}

type ethService struct{ endpoint *Endpoint }

func (s ethService) ChainId() hexutil.Uint64 { //nolint:revive // The name gives the method eth_chainId.
	return hexutil.Uint64(s.endpoint.ChainID.Load())
}

func (s ethService) GetBlockByNumber(number rpc.BlockNumber, _ bool) any {
	if header := s.endpoint.getBlock(number).Header; header != nil {
		return header
	}
	return nil
}

func (s ethService) GetBlockReceipts(number rpc.BlockNumber) []map[string]any {
	s.endpoint.ReceiptCallCount.Add(1)
	return s.endpoint.getBlock(number).Receipts
}
