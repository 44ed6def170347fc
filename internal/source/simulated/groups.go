package simulated

import (
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/ledger"
)

// cursor locates an event in the pseudorandom stream of its block. The zero value locates the first event.
type cursor struct {
	// drawCount is the number of values that the transactions before txIndex draw.
	drawCount uint64
	txIndex   uint32
	// skippedCount is the number of earlier events in the same transaction.
	skippedCount uint8
}

func encodeCursor(c cursor) uint64 {
	return c.drawCount<<32 | uint64(c.txIndex)<<8 | uint64(c.skippedCount)
}

func decodeCursor(encoded uint64) cursor {
	return cursor{drawCount: encoded >> 32, txIndex: uint32(encoded) >> 8, skippedCount: uint8(encoded)}
}

// AppendCursors implements groups.Reader.
func (c *Chain) AppendCursors(dst []uint64, block *ledger.Block, size treehash.GroupSize) ([]uint64, error) {
	var generator generator
	generator.startBlock(c, block.Height)
	start := generator.random
	var current cursor
	for logIndex := range block.Events {
		if txIndex := block.Events[logIndex].TxIndex; logIndex == 0 || txIndex != current.txIndex {
			current = cursor{drawCount: generator.random.countDrawsSince(start), txIndex: txIndex}
			generator.drawTransaction()
		}
		if logIndex&int(size-1) == 0 {
			dst = append(dst, encodeCursor(current))
		}
		if logIndex < generator.generatedCount {
			generator.skipEvents(1)
			current.skippedCount++
		}
	}
	return dst, nil
}

// ReadGroup implements groups.Reader.
func (c *Chain) ReadGroup(location groups.Location, group *groups.Group) error {
	var generator generator
	generator.startBlock(c, location.Height)
	start := decodeCursor(location.Cursor)
	generator.random.skipDraws(start.drawCount)
	generator.nextLogIndex, generator.nextTxIndex = location.FirstLogIndex, start.txIndex
	if location.FirstLogIndex < generator.generatedCount {
		generator.drawTransaction()
		generator.skipEvents(int(start.skippedCount))
	}
	group.Packed = group.Packed[:0]
	for range min(int(location.Size), generator.countEvents()-location.FirstLogIndex) {
		group.Packed = generator.appendEvent(group.Packed)
	}
	return nil
}

// EstimateSize returns the size of the chain's initial blocks.
func (c *Chain) EstimateSize() (blockCount, eventCount uint64) { return c.config.EstimateSize() }
