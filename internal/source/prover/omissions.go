package prover

import (
	"cmp"
	"context"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
)

// FindOmissions returns the result of ProveEvents for the latest block in which scope has an event that is
// not among members, or nothing if members is complete.
func (p *Prover) FindOmissions(ctx context.Context, scope claim.Scope, checkpointHeight uint64, members claim.Positions) ([]ledger.EventProof, error) {
	positions, err := members.Decode()
	if err := cmp.Or(err, p.checkProvable(&scope, checkpointHeight)); err != nil {
		return nil, err
	}
	splitBlocks, err := index.CountSplitBlocks(scope, p.listLogIndexes)
	if err != nil {
		return nil, err
	}
	height, isFound, err := index.FindLatestSurplus(ctx, p.Index, scope, splitBlocks, positions)
	if !isFound {
		return nil, err
	}
	return p.ProveEvents(scope.SelectHeights(height, height), checkpointHeight, index.ListLogIndexes(positions, height), false)
}

// ProveEvents proves the last match of each term in the only block of scope, latest first. It ignores the
// events at excludedLogIndexes, which must be ascending. With isLatestOnly it proves only the first.
func (p *Prover) ProveEvents(scope claim.Scope, checkpointHeight uint64, excludedLogIndexes []uint32, isLatestOnly bool) ([]ledger.EventProof, error) {
	if scope.FromHeight != scope.ThroughHeight {
		return nil, apierror.New(apierror.InvalidArgument, "scope has heights %d through %d; expected one height", scope.FromHeight, scope.ThroughHeight)
	}
	if !slices.IsSorted(excludedLogIndexes) {
		return nil, apierror.New(apierror.InvalidArgument, "excluded_log_indexes is not in ascending order")
	}
	if err := p.checkProvable(&scope, checkpointHeight); err != nil {
		return nil, err
	}
	block, err := p.hashedBlocks.loadBlock(p.Blocks, scope.FromHeight)
	if err != nil {
		return nil, err
	}
	return p.Headers.Source().ProveEventsInTree(p.Headers, &block.Block, &block.tree, selectLastMatches(&scope, &block.Block, excludedLogIndexes, isLatestOnly), checkpointHeight)
}

func (p *Prover) checkProvable(scope *claim.Scope, checkpointHeight uint64) error {
	return cmp.Or(scope.CheckAttested(p.Headers.Source(), checkpointHeight), p.Headers.CheckCovered(checkpointHeight))
}

func selectLastMatches(scope *claim.Scope, block *ledger.Block, excludedLogIndexes []uint32, isLatestOnly bool) []uint32 {
	var logIndexes []uint32
	var termIndexes []int
	isTermMatched := make([]bool, len(scope.Filter.Terms()))
	for i := len(block.Events) - 1; i >= 0 && (!isLatestOnly || len(logIndexes) == 0); i-- {
		if _, isExcluded := slices.BinarySearch(excludedLogIndexes, uint32(i)); isExcluded || !scope.ContainsPosition(block.Height, uint32(i)) {
			continue
		}
		isLastMatch := false
		termIndexes = scope.Filter.AppendMatchingTerms(termIndexes[:0], &block.Events[i], scope.Subject)
		for _, termIndex := range termIndexes {
			isLastMatch = isLastMatch || !isTermMatched[termIndex]
			isTermMatched[termIndex] = true
		}
		if isLastMatch {
			logIndexes = append(logIndexes, uint32(i))
		}
	}
	return logIndexes
}
