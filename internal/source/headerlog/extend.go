package headerlog

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/ledger"
)

// extendBatchSize is the most headers that a crash during Extend loses.
const extendBatchSize = 1 << 17

// Extend computes the headers of the blocks below nextHeight that the log lacks, on all cores, and appends
// them in batches. It calls onProgress after each batch.
func (l *Log) Extend(ctx context.Context, blocks ledger.BlockReader, nextHeight uint64, onProgress func()) error {
	for l.NextHeight() < nextHeight {
		headers := make([]ledger.Header, min(nextHeight-l.NextHeight(), extendBatchSize))
		if err := l.computeHeaders(ctx, blocks, headers); err != nil {
			return err
		}
		if err := l.Append(headers); err != nil {
			return err
		}
		onProgress()
	}
	return nil
}

// computeHeaders fills headers with those that follow the log.
func (l *Log) computeHeaders(ctx context.Context, blocks ledger.BlockReader, headers []ledger.Header) error {
	fromHeight := l.NextHeight()
	var startedCount atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for range min(runtime.GOMAXPROCS(0), len(headers)) {
		group.Go(func() error {
			var block ledger.Block
			for ctx.Err() == nil {
				offset := startedCount.Add(1) - 1
				if offset >= uint64(len(headers)) {
					return nil
				}
				if err := blocks.ReadBlock(fromHeight+offset, &block); err != nil {
					return err
				}
				headers[offset] = block.Header(l.source.ID)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
