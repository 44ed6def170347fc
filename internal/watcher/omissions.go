package watcher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var errUnprovenSurplus = errors.New("no source proves an event that the index counts")

// omissionFinder locates one claim's omissions in the watcher's indexes, and has the sources prove them.
type omissionFinder struct {
	*Watcher
	claimID    string
	status     bcrv1.ClaimStatus
	scope      claim.Scope
	checkpoint ledger.Checkpoint
	positions  claim.Positions
	// excluded has the positions of the members and of the omissions that are stored, in ascending order.
	excluded []ledger.Position
	// isLatestOnly requests one proof from a block, instead of one for each term.
	isLatestOnly bool
}

// readClaim reads a claim from any replica that has applied its seal. A status of open may be stale.
func (w *Watcher) readClaim(ctx context.Context, sealed sealedClaim) (*bcrv1.GetClaimResponse, error) {
	return w.Registry.GetClaim(ctx, &bcrv1.GetClaimRequest{
		Consistency:      &bcrv1.Consistency{Level: &bcrv1.Consistency_MinCommitIndex{MinCommitIndex: sealed.CommitIndex}},
		Sequence:         sealed.Sequence,
		IncludePositions: true,
	})
}

func (w *Watcher) newOmissionFinder(ctx context.Context, sealed sealedClaim) (*omissionFinder, error) {
	response, err := w.readClaim(ctx, sealed)
	if err != nil {
		return nil, markOutage(err)
	}
	finder := &omissionFinder{
		Watcher:   w,
		claimID:   response.GetClaim().GetClaimId(),
		status:    response.GetClaim().GetStatus(),
		scope:     sealed.getScope(w.Genesis.Source.ID),
		positions: response.GetPositions(),
	}
	if finder.checkpoint, err = ledger.CheckpointFromProto(response.GetClaim().GetCheckpoint()); err != nil {
		return nil, err
	}
	finder.excluded, err = finder.positions.Decode()
	return finder, err
}

func getPosition(proof *bcrv1.EventProof) ledger.Position {
	return ledger.PositionFromProto(proof.GetEvent().GetPosition())
}

func (f *omissionFinder) excludePosition(position ledger.Position) {
	if index, isPresent := slices.BinarySearchFunc(f.excluded, position, ledger.Position.Compare); !isPresent {
		f.excluded = slices.Insert(f.excluded, index, position)
	}
}

// proveLatestOmissions returns at least one proof, from the latest block in which an index has a surplus.
func (f *omissionFinder) proveLatestOmissions(ctx context.Context) ([]*bcrv1.EventProof, error) {
	splitBlocks, err := f.countSplitBlocks(ctx, f.scope, f.checkpoint)
	if err != nil {
		return nil, err
	}
	failure := errUnprovenSurplus
	for _, candidate := range f.Indexes.indexes {
		if candidate.isPaused.Load() {
			continue
		}
		queryCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		height, found, err := index.FindLatestSurplus(queryCtx, candidate, f.scope, splitBlocks, f.excluded)
		cancel()
		var proofs []*bcrv1.EventProof
		if found {
			proofs, err = f.proveBlock(ctx, height)
		}
		if len(proofs) > 0 {
			return proofs, nil
		}
		if err != nil {
			failure = err
		}
	}
	if errors.Is(failure, errUnprovenSurplus) {
		f.metrics.indexFaults.Inc()
	}
	return nil, failure
}

// findLatestHeightOfEachTerm returns the set of the heights of each term's latest event. It fails if no index answers.
func (f *omissionFinder) findLatestHeightOfEachTerm(ctx context.Context) (map[uint64]bool, error) {
	heights := map[uint64]bool{}
	var errs []error
	for _, candidate := range f.Indexes.indexes {
		if err := f.addLatestHeights(ctx, candidate, heights); err != nil {
			errs = append(errs, fmt.Errorf("index %s: %w", candidate.name, err))
		}
	}
	if len(errs) == len(f.Indexes.indexes) {
		return nil, errors.Join(errs...)
	}
	return heights, nil
}

func (f *omissionFinder) addLatestHeights(ctx context.Context, source index.Index, heights map[uint64]bool) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	terms := f.scope.Filter.Terms()
	scopes := make([]claim.Scope, len(terms))
	for i := range terms {
		filter, err := claim.NewFilter([]claim.Term{terms[i]})
		if err != nil {
			return err
		}
		scopes[i] = f.scope
		scopes[i].Filter = filter
	}
	counts := make([]index.CountResult, len(scopes))
	source.CountEvents(ctx, scopes, counts)
	for i, count := range counts {
		if count.Err == nil && count.Count == 0 {
			continue
		}
		latest, err := source.ListHeights(ctx, scopes[i], index.Limit{EventCount: 1, Latest: true})
		if err != nil {
			return err
		}
		for _, block := range latest {
			heights[block.Height] = true
		}
	}
	return nil
}

// proveBlock returns verified proofs of omissions at height, from the first source that has any. It returns
// none if every source says that there is none.
func (f *omissionFinder) proveBlock(ctx context.Context, height uint64) ([]*bcrv1.EventProof, error) {
	scope := f.scope.SelectHeights(height, height)
	request := &bcrv1.ProveEventsRequest{
		Scope:              scope.ToEncodedProto(),
		CheckpointHeight:   f.checkpoint.Height,
		ExcludedLogIndexes: index.ListLogIndexes(f.excluded, height),
		LatestOnly:         f.isLatestOnly,
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var denialCount atomic.Int64
	proofs, _, err := client.CallSources(ctx, f.sourceSet, 1, func(ctx context.Context, source client.Source) ([]*bcrv1.EventProof, error) {
		response, err := source.ProveEvents(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(response.GetProofs()) == 0 {
			denialCount.Add(1)
			return nil, errors.New("the source finds no omission")
		}
		return response.GetProofs(), f.scope.VerifyOmissions(f.Genesis.Source, f.checkpoint, f.positions, response.GetProofs())
	})
	if denialCount.Load() == int64(len(f.Sources)) {
		return nil, nil
	}
	return proofs, err
}
