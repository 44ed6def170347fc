package evm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	fetchBatchSize     = 128
	maxParallelFetches = 8
)

// Endpoint reads finalized blocks from a JSON-RPC endpoint. It trusts the endpoint to say which chain is
// final, and verifies everything else. One goroutine calls its methods.
type Endpoint struct {
	client                     *rpc.Client
	transport                  *http.Transport
	logger                     *slog.Logger
	requestTimeout, retryDelay time.Duration
	// chainID is the expected id, or 0, until isChainChecked.
	chainID        uint64
	isChainChecked bool
}

// NewEndpoint returns the Endpoint at an HTTP or HTTPS URL, which must serve the chain chainID unless that is 0. It does no I/O.
func NewEndpoint(endpointURL string, chainID uint64, logger *slog.Logger) (*Endpoint, error) {
	if _, err := genesis.ParseURL(endpointURL); err != nil {
		// err quotes the URL, which often holds an API key.
		return nil, errors.New("the JSON-RPC URL is not of the form http://HOST or https://HOST")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = maxParallelFetches
	client, err := rpc.DialOptions(context.Background(), endpointURL, rpc.WithHTTPClient(&http.Client{Transport: limitedTransport{transport}}))
	if err != nil {
		return nil, err
	}
	return &Endpoint{
		client: client, transport: transport, logger: logger, chainID: chainID, requestTimeout: defaultRequestTimeout, retryDelay: defaultRetryDelay,
	}, nil
}

// Close closes the endpoint's connections.
func (e *Endpoint) Close() { e.transport.CloseIdleConnections() }

// FetchBlocks returns the next batch of finalized blocks from fromHeight, each the child of the one before.
// With an error it returns the blocks that precede the failure. isBehind means that more blocks are final.
func (e *Endpoint) FetchBlocks(ctx context.Context, fromHeight uint64) (blocks []ledger.Block, isBehind bool, err error) {
	if _, err := e.CheckChainID(ctx); err != nil {
		return nil, false, fmt.Errorf("wait for block %d: %w", fromHeight, err)
	}
	finalized, err := e.fetchHeader(ctx, rpc.FinalizedBlockNumber)
	if err != nil {
		return nil, false, fmt.Errorf("wait for block %d: read the finalized block: %w", fromHeight, err)
	}
	if finalized.height+1 < fromHeight {
		return nil, false, fmt.Errorf("wait for block %d: the endpoint lags, with the finalized height %d", fromHeight, finalized.height)
	}
	backlog := finalized.height + 1 - fromHeight
	blocks, err = e.fetchRange(ctx, fromHeight, int(min(backlog, fetchBatchSize)))
	if last := len(blocks) - 1; last >= 0 && blocks[last].Height == finalized.height && blocks[last].Hash != finalized.hash {
		return nil, false, fmt.Errorf("block %d has the hash %s; expected the finalized hash %s", finalized.height, blocks[last].Hash, finalized.hash)
	}
	return blocks, backlog > fetchBatchSize, err
}

func (e *Endpoint) fetchRange(ctx context.Context, fromHeight uint64, count int) ([]ledger.Block, error) {
	blocks, failures := make([]ledger.Block, count), make([]error, count)
	// A failure prevents further fetches, but does not cancel those of lower heights.
	group, untilFailure := errgroup.WithContext(context.WithoutCancel(ctx))
	group.SetLimit(maxParallelFetches)
	for i := 0; i < count && untilFailure.Err() == nil; i++ {
		group.Go(func() error {
			blocks[i], failures[i] = e.fetchBlock(ctx, fromHeight+uint64(i))
			return failures[i]
		})
	}
	_ = group.Wait() // The failure at the lowest height is reported, not the earliest in time.
	for i, err := range failures {
		if err != nil {
			return blocks[:i], err
		}
		if i == 0 {
			continue
		}
		// Either side of a broken link may be off the final chain.
		if err := checkLink(&blocks[i-1], &blocks[i]); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

func (e *Endpoint) fetchBlock(ctx context.Context, height uint64) (ledger.Block, error) {
	header, err := e.fetchHeader(ctx, rpc.BlockNumber(height))
	if err != nil {
		return ledger.Block{}, fmt.Errorf("block %d: %w", height, err)
	}
	if header.height != height {
		return ledger.Block{}, fmt.Errorf("block %d: the endpoint returned block %d", height, header.height)
	}
	var receipts receiptList
	if err := e.callMethod(ctx, &receipts, "eth_getBlockReceipts", rpc.BlockNumber(height)); err != nil {
		return ledger.Block{}, fmt.Errorf("block %d: %w", height, err)
	}
	block, excludedLogCount, err := header.buildBlock(receipts)
	if excludedLogCount > 0 {
		e.logger.Warn("unprovable state-sync logs left out", "height", height, "log_count", excludedLogCount)
	}
	return block, err
}

func (e *Endpoint) fetchHeader(ctx context.Context, number rpc.BlockNumber) (*verifiedHeader, error) {
	var header *verifiedHeader
	err := e.callMethod(ctx, &header, "eth_getBlockByNumber", number, false)
	if err == nil && header == nil {
		err = errors.New("missing from the endpoint")
	}
	return header, err
}
