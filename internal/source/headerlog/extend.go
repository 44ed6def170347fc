package headerlog

import (
	"context"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/ledger"
)

// extendBatchSize is the most headers that a crash during ExtendLog loses.
const extendBatchSize = 1 << 17

// clockDrivenChain is a chain whose head follows the local clock. Its blocks never change, but its head falls when the clock does.
type clockDrivenChain interface{ IsClockDriven() bool }

// NextCurrentHeight returns the height after the chain's head, or NextHeight if that is lower. The log exceeds the head only
// if it was extended from a clock-driven chain while the clock was ahead.
func (l *Log) NextCurrentHeight() uint64 {
	if nextHeight := l.clockNextHeight.Load(); nextHeight != nil {
		return min(*nextHeight, l.NextHeight())
	}
	return l.NextHeight()
}

// ExtendLog computes the headers of the blocks below nextHeight that the log lacks, on all cores, and appends
// them in batches. It calls onProgress after each batch.
func (l *Log) ExtendLog(ctx context.Context, blocks ledger.BlockReader, nextHeight uint64, onProgress func()) error {
	if chain, hasMethod := blocks.(clockDrivenChain); hasMethod && chain.IsClockDriven() {
		l.clockNextHeight.Store(&nextHeight)
	}
	for l.NextHeight() < nextHeight {
		headers, err := l.ComputeHeaders(ctx, blocks, l.NextHeight(), min(nextHeight-l.NextHeight(), extendBatchSize))
		if err != nil {
			return err
		}
		if err := l.Append(headers); err != nil {
			return err
		}
		onProgress()
	}
	return nil
}

// ComputeHeaders returns the headers of blockCount blocks from fromHeight, which it hashes on all cores.
func (l *Log) ComputeHeaders(ctx context.Context, blocks ledger.BlockReader, fromHeight, blockCount uint64) ([]ledger.Header, error) {
	headers := make([]ledger.Header, blockCount)
	return headers, parallel.ForEachWithBuffer(ctx, len(headers), func(offset int, block *ledger.Block) error {
		if err := blocks.ReadBlock(fromHeight+uint64(offset), block); err != nil {
			return err
		}
		headers[offset] = block.Header(l.source.ID)
		return nil
	})
}
