package evm

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/internal/source/stripe"
	"github.com/wuyan-lending/bcr/ledger"
)

// A shard fetches the header of every block, because only their hashes link its own blocks to a finalized one. During a backlog it
// skips the receipts of the other shards' stripes. It stores a skipped block only to continue from it, as a record that declares
// an event and has none, so that ReadBlock never takes it for an empty block.

// skippedEvents, by its address, marks a block whose receipts were not fetched.
var skippedEvents = make([]ledger.Event, 1)

func isSkipped(block ledger.Block) bool {
	return len(block.Events) == 1 && &block.Events[0] == &skippedEvents[0]
}

// skipPolicy selects the blocks to skip. The zero value selects none. The goroutines of a range read it while Sync updates it.
type skipPolicy struct {
	layout stripe.Layout
	// fromHeight ends the stripe in which the backlog began, of which the header log may have a part. endHeight is the lowest recent one.
	fromHeight, endHeight atomic.Uint64
}

func (p *skipPolicy) selectsHeight(height uint64) bool {
	return !p.layout.IsOwned(height) && height >= p.fromHeight.Load() && height < p.endHeight.Load()
}

// SetLayout lets Sync skip whole stripes of other shards that are not recent. It must precede Sync.
func (c *Chain) SetLayout(layout stripe.Layout) {
	if c.endpoint != nil {
		c.endpoint.skips.layout = layout
		c.endBacklog()
	}
}

// endBacklog makes the stripe of the last stored block one that is never skipped.
func (c *Chain) endBacklog() {
	if skips := &c.endpoint.skips; skips.layout.IsDivided() && c.records.NextHeight() > c.firstHeight {
		c.endpoint.prefetched.discardBlocks()
		c.endpoint.prefetched = nil
		skips.fromHeight.Store(skips.layout.GetEnd(c.records.NextHeight() - 1))
	}
}

// PruneBlocks frees the disk space of the blocks from fromHeight to endHeight, which are not read again.
func (c *Chain) PruneBlocks(fromHeight, endHeight uint64) error {
	return c.records.PruneRecords(fromHeight, endHeight)
}

// storeBlocks stores the last of blocks, which continue the chain, and those before it that are not skipped.
func (c *Chain) storeBlocks(blocks []ledger.Block) error {
	for len(blocks) > 0 {
		for len(blocks) > 1 && isSkipped(blocks[0]) {
			blocks = blocks[1:]
		}
		count := len(blocks)
		if skippedIndex := slices.IndexFunc(blocks[1:], isSkipped); skippedIndex >= 0 {
			count = 1 + skippedIndex
		}
		if err := c.appendRecords(context.Background(), blocks[0].Height, count, func(index int) (*ledger.Block, error) { return &blocks[index], nil }); err != nil {
			return err
		}
		blocks = blocks[count:]
	}
	return nil
}
