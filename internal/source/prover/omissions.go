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
	block, err := p.hashedBlocks.loadBlock(p.Blocks, p.Headers, scope.FromHeight)
	if err != nil {
		return nil, err
	}
	return p.Headers.Source().ProveEventsInTree(p.Headers, &block.Block, &block.tree, scope.ListLastMatches(&block.Block, excludedLogIndexes, isLatestOnly), checkpointHeight)
}

func (p *Prover) checkProvable(scope *claim.Scope, checkpointHeight uint64) error {
	return cmp.Or(scope.CheckAttested(p.Headers.Source(), checkpointHeight), p.Headers.CheckCovered(checkpointHeight))
}
