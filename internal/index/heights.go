package index

import (
	"slices"

	"github.com/wuyan-lending/bcr/claim"
)

// SplitHeightCounts returns the API form of blocks.
func SplitHeightCounts(blocks []HeightCount) (heights []uint64, counts []uint32) {
	heights, counts = make([]uint64, len(blocks)), make([]uint32, len(blocks))
	for i, block := range blocks {
		heights[i], counts[i] = block.Height, block.Count
	}
	return heights, counts
}

// JoinHeightCounts is the inverse of SplitHeightCounts. isValid means that the blocks are ascending and within scope.
func JoinHeightCounts(scope *claim.Scope, heights []uint64, counts []uint32) (blocks []HeightCount, isValid bool) {
	blocks = slices.Grow(blocks, len(heights))
	for i, height := range heights {
		if len(counts) != len(heights) || height < scope.FromHeight || height > scope.ThroughHeight || i > 0 && height <= heights[i-1] {
			return nil, false
		}
		blocks = append(blocks, HeightCount{Height: height, Count: counts[i]})
	}
	return blocks, true
}

// SumCounts returns the number of events in blocks.
func SumCounts(blocks []HeightCount) (eventCount uint64) {
	for _, block := range blocks {
		eventCount += uint64(block.Count)
	}
	return eventCount
}
