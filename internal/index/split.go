package index

import (
	"context"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

// A posting has a height but no log index, so an index refuses a scope that begins or ends inside a block. Its caller
// reads those one or two blocks, and asks the index about whole blocks only.

// CheckScope returns an error unless an index can answer for scope.
func CheckScope(scope *claim.Scope) error {
	if scope.IsSplit() {
		return apierror.New(apierror.InvalidScope, "an index counts whole blocks, but the scope has from_log_index %d and end_log_index %d",
			scope.FromLogIndex, scope.EndLogIndex)
	}
	return scope.Validate()
}

// SplitBlock is a block in which a scope begins or ends. Count is the number of its events in the scope.
type SplitBlock struct {
	HeightCount
	// ExcludedCount is the number of its events that only the scope's log indexes exclude.
	ExcludedCount uint32
}

// CountSplitBlocks returns the blocks of which scope has only a part, in ascending order. listLogIndexes returns the
// result of Scope.ListLogIndexes for a scope of one whole block.
func CountSplitBlocks(scope claim.Scope, listLogIndexes func(wholeBlock claim.Scope) ([]uint32, error)) (blocks []SplitBlock, _ error) {
	for _, height := range slices.Compact([]uint64{scope.FromHeight, scope.ThroughHeight}) {
		part := scope.SelectHeights(height, height)
		if !part.IsSplit() {
			continue
		}
		logIndexes, err := listLogIndexes(part.GetWholeBlocks())
		if err != nil {
			return nil, err
		}
		block := SplitBlock{HeightCount: HeightCount{Height: height}}
		for _, logIndex := range logIndexes {
			if part.ContainsPosition(height, logIndex) {
				block.Count++
			} else {
				block.ExcludedCount++
			}
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

// ListSplitHeights is Index.ListHeights for any scope. splitBlocks is its result of CountSplitBlocks.
func ListSplitHeights(ctx context.Context, index Index, scope claim.Scope, splitBlocks []SplitBlock, limit Limit) (blocks []HeightCount, err error) {
	if !scope.IsSplit() {
		return index.ListHeights(ctx, scope, limit)
	}
	if from, end := scope.FromHeight+min(1, uint64(scope.FromLogIndex)), scope.GetRange().End.Height; from < end {
		if blocks, err = index.ListHeights(ctx, scope.SelectHeights(from, end-1), limit); err != nil {
			return nil, err
		}
	}
	for _, block := range splitBlocks {
		switch {
		case block.Count == 0:
		case block.Height == scope.FromHeight:
			blocks = slices.Insert(blocks, 0, block.HeightCount)
		default:
			blocks = append(blocks, block.HeightCount)
		}
	}
	return limit.selectBlocks(blocks), nil
}

// selectBlocks returns the part of the ascending blocks that l selects.
func (l Limit) selectBlocks(blocks []HeightCount) []HeightCount {
	var eventCount uint32
	for length := 1; length < len(blocks); length++ {
		selected, added := blocks[:length], blocks[length-1]
		if l.Latest {
			selected, added = blocks[len(blocks)-length:], blocks[len(blocks)-length]
		}
		if eventCount += added.Count; eventCount >= l.EventCount {
			return selected
		}
	}
	return blocks
}
