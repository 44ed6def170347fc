package index

import (
	"context"
	"slices"
	"sort"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

// FindLatestSurplus returns the latest height at which the index has more events of scope than members has positions.
// splitBlocks is the result of CountSplitBlocks, and members is in ascending order.
func FindLatestSurplus(
	ctx context.Context, index Index, scope claim.Scope, splitBlocks []SplitBlock, members []ledger.Position,
) (height uint64, found bool, err error) {
	// One of the latest len(members)+1 events is not a member.
	blocks, err := ListSplitHeights(ctx, index, scope, splitBlocks, Limit{EventCount: uint32(len(members) + 1), Latest: true})
	for _, block := range slices.Backward(blocks) {
		if int(block.Count) > len(ListLogIndexes(members, block.Height)) {
			return block.Height, true, nil
		}
	}
	return 0, false, err
}

// ListLogIndexes returns the log indexes of the members at height. members is in ascending order.
func ListLogIndexes(members []ledger.Position, height uint64) (logIndexes []uint32) {
	first := sort.Search(len(members), func(i int) bool { return members[i].Height >= height })
	for i := first; i < len(members) && members[i].Height == height; i++ {
		logIndexes = append(logIndexes, members[i].LogIndex)
	}
	return logIndexes
}
