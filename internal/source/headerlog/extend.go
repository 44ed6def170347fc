package headerlog

import (
	"context"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/ledger"
)

// extendBatchSize is the most headers that a crash during ExtendLog loses.
const extendBatchSize = 1 << 17

// ExtendLog computes the headers of the blocks below nextHeight that the log lacks, on all cores, and appends
// them in batches. It calls onProgress after each batch.
func (l *Log) ExtendLog(ctx context.Context, blocks ledger.BlockReader, nextHeight uint64, onProgress func()) error {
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
	return parallel.ForEachWithBuffer(ctx, len(headers), func(offset int, block *ledger.Block) error {
		if err := blocks.ReadBlock(fromHeight+uint64(offset), block); err != nil {
			return err
		}
		headers[offset] = block.Header(l.source.ID)
		return nil
	})
}
