package oracle

import (
	"context"
	"encoding/binary"
	"runtime"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/ledger"
)

// ScanHeights works in rounds of chunksPerRound chunks, which bounds the matches that are not yet encoded.
const blocksPerChunk, chunksPerRound = 2048, 256

// HeightList holds the height of each event of one subject under one query, in under 2 bytes for an event of a busy subject.
type HeightList struct {
	// deltas has one varint for each event: its height less that of the previous event.
	deltas     []byte
	lastHeight uint32
	// BlockCount is the number of distinct heights.
	BlockCount int32
}

func (l *HeightList) addHeight(height uint32) {
	if height > l.lastHeight || l.BlockCount == 0 {
		l.BlockCount++
	}
	l.deltas, l.lastHeight = binary.AppendUvarint(l.deltas, uint64(height-l.lastHeight)), height
}

// Decode returns the heights in ascending order. A height repeats for each further event in its block.
func (l *HeightList) Decode() []uint32 {
	heights, height := make([]uint32, 0, l.BlockCount), uint32(0)
	for unread := l.deltas; len(unread) > 0; {
		delta, size := binary.Uvarint(unread)
		height += uint32(delta)
		heights, unread = append(heights, height), unread[size:]
	}
	return heights
}

// ScanHeights reads the first blockCount blocks on all cores, and returns lists[queryIndex][subjectIndex]. Unlike ScanBlocks it
// can hold a billion matches in 2 GB.
func ScanHeights(ctx context.Context, blocks ledger.BlockReader, blockCount uint32, subjects []common.Address, queries ...Query) ([][]HeightList, error) {
	type entry struct{ listIndex, height uint32 }
	subjectIndexes := make(map[common.Address]uint32, len(subjects))
	for index, subject := range subjects {
		subjectIndexes[subject] = uint32(index)
	}
	matcher, lists := newMatcher(queries), make([]HeightList, len(queries)*len(subjects))
	chunks, shardCount := make([][]entry, chunksPerRound), uint32(runtime.GOMAXPROCS(0))
	for roundStart := uint64(0); roundStart < uint64(blockCount); roundStart += blocksPerChunk * chunksPerRound {
		err := parallel.ForEachWithBuffer(ctx, chunksPerRound, func(index int, block *ledger.Block) error {
			entries, first := chunks[index][:0], roundStart+uint64(index)*blocksPerChunk
			defer func() { chunks[index] = entries }()
			return matcher.scanRange(blocks, first, min(first+blocksPerChunk, uint64(blockCount)), block, func(found match, position ledger.Position) {
				if subjectIndex, isListed := subjectIndexes[found.subject]; isListed {
					entries = append(entries, entry{uint32(found.queryIndex*len(subjects)) + subjectIndex, uint32(position.Height)})
				}
			})
		})
		if err != nil {
			return nil, err
		}
		err = parallel.ForEach(ctx, int(shardCount), func(shard int) error {
			const adjacentListCount = 64 // Different goroutines then rarely write to one cache line.
			for _, chunk := range chunks {
				for _, found := range chunk {
					if found.listIndex/adjacentListCount%shardCount == uint32(shard) {
						lists[found.listIndex].addHeight(found.height)
					}
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	results := make([][]HeightList, len(queries))
	for queryIndex := range results {
		results[queryIndex] = lists[queryIndex*len(subjects):][:len(subjects)]
	}
	return results, nil
}
