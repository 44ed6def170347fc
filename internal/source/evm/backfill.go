package evm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// blocksPerConcurrentRequest sizes a range, so that a slow endpoint also returns one within seconds.
	blocksPerConcurrentRequest = 32
	maxRangeSize               = maxConcurrency * blocksPerConcurrentRequest
	// rawReceiptsRetryInterval is how long the JSON form is preferred after the endpoint has refused raw receipts.
	rawReceiptsRetryInterval = time.Minute

	rawReceiptsMethod, jsonReceiptsMethod = "debug_getRawReceipts", "eth_getBlockReceipts"
)

// batchFetchFunc returns count blocks from fromHeight, or none with an error.
type batchFetchFunc func(ctx context.Context, fromHeight uint64, count int) ([]ledger.Block, error)

// rangeFetch fetches the blocks from fromHeight through end.
type rangeFetch struct {
	fromHeight uint64
	end        anchor
	cancel     context.CancelFunc
	// done is closed once blocks, which are final and precede any failure, and err are set.
	done   chan struct{}
	blocks []ledger.Block
	err    error
}

func (e *Endpoint) startRange(ctx context.Context, fromHeight uint64, end anchor) *rangeFetch {
	ctx, cancel := context.WithCancel(ctx)
	fetch := &rangeFetch{fromHeight: fromHeight, end: end, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(fetch.done)
		defer cancel()
		fetch.blocks, fetch.err = e.fetchFinalBlocks(ctx, fromHeight, end)
	}()
	return fetch
}

// fetchFinalBlocks returns the blocks from fromHeight through end. With an error, it returns those that precede the
// failure if the remaining headers link them to end.
func (e *Endpoint) fetchFinalBlocks(ctx context.Context, fromHeight uint64, end anchor) ([]ledger.Block, error) {
	blocks, fetchErr := e.fetchRange(ctx, fromHeight, int(end.height+1-fromHeight), e.fetchInAnyForm)
	if fetchErr != nil && len(blocks) > 0 {
		var err error
		if end, err = e.fetchAncestor(ctx, end, blocks[len(blocks)-1].Height); err != nil {
			return nil, fetchErr
		}
	}
	if err := checkFinalChain(blocks, end); err != nil {
		return nil, err // Either side of a broken link may be off the final chain.
	}
	return blocks, fetchErr
}

// discardBlocks ends f, which may be nil.
func (f *rangeFetch) discardBlocks() {
	if f != nil {
		f.cancel()
		<-f.done
	}
}

// fetchRange returns count blocks, or those that precede the failure at the lowest height.
func (e *Endpoint) fetchRange(ctx context.Context, fromHeight uint64, count int, fetch batchFetchFunc) ([]ledger.Block, error) {
	// Each batch has the elements at its first block's index.
	batches, failures := make([][]ledger.Block, count), make([]error, count)
	// A failure prevents further fetches, but does not cancel those of lower heights.
	group, untilFailure := errgroup.WithContext(context.WithoutCancel(ctx))
	group.SetLimit(maxConcurrency)
	for endIndex := 0; endIndex < count && untilFailure.Err() == nil; {
		index, batchSize := endIndex, e.sizer.chooseSize(count-endIndex)
		endIndex += batchSize
		group.Go(func() error {
			batches[index], failures[index] = e.fetchBatch(ctx, fromHeight+uint64(index), batchSize, fetch)
			return failures[index]
		})
	}
	if group.Wait() == nil {
		return slices.Concat(batches...), nil
	}
	failedIndex := slices.IndexFunc(failures, func(err error) bool { return err != nil })
	return slices.Concat(batches[:failedIndex+1]...), failures[failedIndex]
}

// fetchBatch fetches count blocks with one call of fetch. If that fails, it fetches smaller batches, and finally single
// blocks, which finds the block at fault.
func (e *Endpoint) fetchBatch(ctx context.Context, fromHeight uint64, count int, fetch batchFetchFunc) (blocks []ledger.Block, err error) {
	blocks, err = fetch(ctx, fromHeight, count)
	// Behind a load balancer, only some nodes may lack a block. One missing header discards its whole range.
	for attempt := 1; count == 1 && errors.Is(err, errPruned) && attempt < maxAttempts && wait.Sleep(ctx, e.retryDelay) == nil; attempt++ {
		blocks, err = fetch(ctx, fromHeight, count)
	}
	if err == nil {
		e.sizer.recordSuccess(count)
	}
	if err == nil || count == 1 || ctx.Err() != nil {
		return blocks, err
	}
	e.sizer.recordFailure(count)
	for len(blocks) < count {
		fetched, err := e.fetchBatch(ctx, fromHeight+uint64(len(blocks)), e.sizer.chooseSize(min(count/2, count-len(blocks))), fetch)
		if blocks = append(blocks, fetched...); err != nil {
			return blocks, err
		}
	}
	return blocks, nil
}

// fetchInAnyForm fetches and verifies count headers, and then their receipts. It prefers raw receipts unless the
// endpoint has recently refused those, and tries the other form if the preferred one fails.
func (e *Endpoint) fetchInAnyForm(ctx context.Context, fromHeight uint64, count int) ([]ledger.Block, error) {
	headers, err := e.fetchHeaders(ctx, fromHeight, count)
	if err != nil {
		return nil, err
	}
	refusedAt := e.rawReceiptsRefusedAt.Load()
	prefersRaw := refusedAt == nil || time.Since(*refusedAt) > rawReceiptsRetryInterval
	blocks, err := e.fetchReceipts(ctx, headers, prefersRaw)
	if err == nil || count > 1 && errors.Is(err, errRetriesExhausted) {
		return blocks, err
	}
	blocks, fallbackErr := e.fetchReceipts(ctx, headers, !prefersRaw)
	switch {
	case fallbackErr != nil && !prefersRaw:
		return nil, err // The error of the JSON form names the remedy.
	case fallbackErr == nil && prefersRaw && e.rawReceiptsRefusedAt.Swap(new(time.Now())) == nil:
		e.logger.Info("the endpoint serves no raw receipts, so backfill is slower", "method", rawReceiptsMethod)
	}
	return blocks, fallbackErr
}

func (e *Endpoint) fetchHeaders(ctx context.Context, fromHeight uint64, count int) ([]*verifiedHeader, error) {
	headers, calls := make([]*verifiedHeader, count), make([]call, count)
	for i := range calls {
		calls[i] = call{Method: "eth_getBlockByNumber", Params: []any{rpc.BlockNumber(fromHeight + uint64(i)), false}, result: &headers[i]}
	}
	if err := e.sendWithRetries(ctx, calls); err != nil {
		return nil, fmt.Errorf("block %d: %w", fromHeight, err)
	}
	for i, header := range headers {
		switch height := fromHeight + uint64(i); {
		case header == nil:
			return nil, fmt.Errorf("block %d: %w", height, errPruned)
		case header.height != height:
			return nil, fmt.Errorf("block %d: the endpoint returned block %d", height, header.height)
		}
	}
	return headers, nil
}

// fetchReceipts returns the verified blocks of headers. It asks only for the receipts of blocks that have any, and are not skipped.
func (e *Endpoint) fetchReceipts(ctx context.Context, headers []*verifiedHeader, isRaw bool) (_ []ledger.Block, err error) {
	fromHeight, count := headers[0].height, len(headers)
	encoded, decoded := make([]rawReceipts, count), make([][]receipt, count)
	var calls []call
	skips := make([]bool, count)
	for i, header := range headers {
		skips[i] = e.skips.selectsHeight(header.height)
		switch height := header.height; {
		case skips[i], header.receiptsRoot == types.EmptyReceiptsHash:
		case isRaw:
			calls = append(calls, call{Method: rawReceiptsMethod, Params: []any{rpc.BlockNumber(height)}, result: &encoded[i]})
		default:
			calls = append(calls, call{Method: jsonReceiptsMethod, Params: []any{rpc.BlockNumber(height)}, result: &decoded[i]})
		}
	}
	if err := e.sendWithRetries(ctx, calls); err != nil {
		return nil, fmt.Errorf("block %d: %w", fromHeight, err)
	}
	blocks := make([]ledger.Block, count)
	for i, header := range headers {
		var excludedLogCount int
		switch {
		case skips[i]:
			blocks[i] = ledger.Block{Height: header.height, Hash: header.hash, ParentHash: header.parentHash, Timestamp: header.timestamp, Events: skippedEvents}
		case isRaw:
			blocks[i], err = header.buildBlock(encoded[i])
		default:
			blocks[i], excludedLogCount, err = header.buildBlockFromJSON(decoded[i])
		}
		if err != nil {
			return nil, err
		}
		if excludedLogCount > 0 {
			e.logger.Warn("unprovable state-sync logs left out", "height", header.height, "log_count", excludedLogCount)
		}
	}
	return blocks, nil
}
