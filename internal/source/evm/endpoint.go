package evm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/ledger"
)

// Endpoint reads finalized blocks from a JSON-RPC endpoint. It trusts the endpoint to say which chain is
// final, and verifies everything else. One goroutine calls its methods.
type Endpoint struct {
	url                        string
	client                     *http.Client
	logger                     *slog.Logger
	requestTimeout, retryDelay time.Duration
	getTime                    func() time.Time
	// chainID is the expected id, or 0, until isChainChecked.
	chainID        uint64
	isChainChecked bool

	// The fields below adapt to what the endpoint accepts. The goroutines of one range share them.
	limiter          *adaptiveLimiter
	sizer            *batchSizer
	pacer            pacer
	lacksRawReceipts atomic.Bool
	// prefetched is the range that follows the last one returned, or nil.
	prefetched *rangeFetch

	// finalized is the head that FetchBlocks last read. fork is the error of followChain once it has seen a fork.
	finalized *verifiedHeader
	fork      error
}

// NewEndpoint returns the Endpoint at an HTTP or HTTPS URL, which must serve the chain chainID unless that is 0. It does no I/O.
func NewEndpoint(endpointURL string, chainID uint64, logger *slog.Logger) (*Endpoint, error) {
	if _, err := genesis.ParseURL(endpointURL); err != nil {
		// err quotes the URL, which often holds an API key.
		return nil, errors.New("the JSON-RPC URL is not of the form http://HOST or https://HOST")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	// One HTTP/2 connection would limit the responses to its flow-control window for each round trip.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.TLSClientConfig, transport.MaxIdleConnsPerHost = nil, maxConcurrency
	endpoint := &Endpoint{
		url: endpointURL, client: &http.Client{Transport: transport}, logger: logger, chainID: chainID,
		requestTimeout: defaultRequestTimeout, retryDelay: defaultRetryDelay, limiter: newAdaptiveLimiter(), sizer: newBatchSizer(), getTime: time.Now,
	}
	return endpoint, nil
}

// Close closes the endpoint's connections.
func (e *Endpoint) Close() {
	e.prefetched.discardBlocks()
	e.client.CloseIdleConnections()
}

// FetchBlocks returns the next batch of finalized blocks from fromHeight, each the child of the one before.
// With an error it returns the blocks that precede the failure. isBehind means that more blocks are final;
// they are then fetched under ctx while the caller stores these.
func (e *Endpoint) FetchBlocks(ctx context.Context, fromHeight uint64) (blocks []ledger.Block, isBehind bool, err error) {
	if _, err := e.CheckChainID(ctx); err != nil {
		return nil, false, fmt.Errorf("wait for block %d: %w", fromHeight, err)
	}
	finalized, err := e.fetchHeader(ctx, rpc.FinalizedBlockNumber)
	if err != nil {
		return nil, false, fmt.Errorf("wait for block %d: read the finalized block: %w", fromHeight, err)
	}
	if e.finalized = finalized; finalized.height+1 < fromHeight {
		return nil, false, fmt.Errorf("wait for block %d: the endpoint lags, with the finalized height %d", fromHeight, finalized.height)
	}
	current := e.prefetched
	if e.prefetched = nil; current == nil || current.fromHeight != fromHeight || current.endHeight > finalized.height+1 {
		current.discardBlocks()
		current = e.startRange(ctx, fromHeight, finalized)
	}
	if <-current.done; current.err == nil && current.endHeight <= finalized.height {
		e.prefetched = e.startRange(ctx, current.endHeight, finalized)
	}
	return current.blocks, current.endHeight <= finalized.height, current.err
}

func (e *Endpoint) fetchHeader(ctx context.Context, number rpc.BlockNumber) (*verifiedHeader, error) {
	var header *verifiedHeader
	err := e.callMethod(ctx, &header, "eth_getBlockByNumber", number, false)
	switch {
	case err != nil || header != nil:
	case number == rpc.FinalizedBlockNumber:
		err = errors.New("the endpoint has none: wait until it has synchronized")
	default:
		err = errPruned
	}
	return header, err
}
