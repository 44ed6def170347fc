package main

import (
	"context"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/ledger"
)

type bcrIndex struct {
	chain      *simulated.Chain
	writer     *index.Writer
	eventCount atomic.Uint64
}

func (b *bcrIndex) buildIndex(ctx context.Context, directory string) (err error) {
	if b.writer, err = index.OpenWriter(ctx, index.WriterConfig{Directory: directory}); err != nil {
		return err
	}
	return b.writer.Build(ctx, b.chain.Config().BlockCount-1, b.scanBlocks, nil)
}

// scanBlocks computes no events root, because filtermaps does not verify its receipts either.
func (b *bcrIndex) scanBlocks(_ context.Context, from, through uint64, visit func(*ledger.Block) error) error {
	var block ledger.Block
	for height := from; height <= through; height++ {
		if err := b.chain.ReadBlock(height, &block); err != nil {
			return err
		}
		b.eventCount.Add(uint64(len(block.Events)))
		if err := visit(&block); err != nil {
			return err
		}
	}
	return nil
}

// countEvents is what a watcher does.
func (b *bcrIndex) countEvents(ctx context.Context, scope claim.Scope) (uint64, error) {
	return index.CountScope(ctx, b.writer, scope)
}

// fetchEvents also reads each event from its block, as a filtermaps query does.
func (b *bcrIndex) fetchEvents(ctx context.Context, scope claim.Scope) (count uint64, err error) {
	heights, err := b.writer.ListHeights(ctx, scope, index.Limit{EventCount: index.MaxListedEvents})
	var block ledger.Block
	for _, listed := range heights {
		if err := b.chain.ReadBlock(listed.Height, &block); err != nil {
			return 0, err
		}
		for i := range block.Events {
			if scope.Contains(&block.Events[i]) {
				count++
			}
		}
	}
	return count, err
}
