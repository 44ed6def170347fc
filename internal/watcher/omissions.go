package watcher

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var (
	errUnprovenSurplus = errors.New("no source proves an event that the index counts")
	errNoSurplus       = errors.New("no index lists a further event that the attested blocks have")
	errPausedIndex     = errors.New("the index is paused after a timeout")
	errUnlistedSurplus = errors.New("an index other than the first does not list its events")
)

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
		Consistency:      sealed.getConsistency(),
		Sequence:         sealed.Sequence,
		IncludePositions: true,
		OutlineOnly:      true,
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

// addPositions returns the union of the ascending positions and added. It does not modify positions.
func addPositions(positions []ledger.Position, added ...ledger.Position) []ledger.Position {
	if len(added) == 0 {
		return positions
	}
	union := slices.Concat(positions, added)
	slices.SortFunc(union, ledger.Position.Compare)
	return slices.Compact(union)
}

// proveLatestOmissions returns at least one proof, from the latest block in which an index has a surplus. The error is
// errNoSurplus if the first index has none, and each other one has none or names a block without an omission. It is
// errUnlistedSurplus if the only exceptions are other indexes that do not answer.
func (f *omissionFinder) proveLatestOmissions(ctx context.Context) ([]*bcrv1.EventProof, error) {
	failure := errNoSurplus
	for position, candidate := range f.Indexes.indexes {
		height, found, err := uint64(0), false, errPausedIndex
		if !candidate.isSkipped(f.isRequiredIndex(position)) {
			height, found, err = f.findLatestSurplus(ctx, candidate, f.scope)
		}
		if found {
			var proofs []*bcrv1.EventProof
			if proofs, err = f.proveBlock(ctx, height, index.ListLogIndexes(f.excluded, height)); err == nil {
				return proofs, nil
			}
			if errors.Is(err, errUnprovenSurplus) {
				f.metrics.indexFaults.Inc()
			}
			if position > 0 && f.isBlockComplete(ctx, height) {
				continue
			}
		}
		switch {
		case err == nil:
		case position == 0 || found:
			failure = err
		case errors.Is(failure, errNoSurplus):
			failure = fmt.Errorf("%w: index %s: %w", errUnlistedSurplus, candidate.name, err)
		}
	}
	return nil, failure
}

// isRequiredIndex reports whether the index at position is the only one that the watcher trusts to be complete.
func (w *Watcher) isRequiredIndex(position int) bool { return position == 0 && w.Key != nil }

func (f *omissionFinder) findLatestSurplus(ctx context.Context, source index.Index, scope claim.Scope) (height uint64, found bool, err error) {
	splitBlocks, err := f.countSplitBlocks(ctx, scope, f.checkpoint)
	if err != nil {
		return 0, false, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return index.FindLatestSurplus(ctx, source, scope, splitBlocks, f.excluded)
}

// queryIndexes calls query for each index. It fails if no index answers, or a required one does not.
func (f *omissionFinder) queryIndexes(query func(index.Index) error) error {
	var errs []error
	for position, candidate := range f.Indexes.indexes {
		err := errPausedIndex
		if !candidate.isSkipped(f.isRequiredIndex(position)) {
			err = query(candidate)
		}
		if err == nil {
			continue
		}
		if errs = append(errs, fmt.Errorf("index %s: %w", candidate.name, err)); f.isRequiredIndex(position) || len(errs) == len(f.Indexes.indexes) {
			return errors.Join(errs...)
		}
	}
	return nil
}

// hasSurplusAt reports whether an index has more events at height than are members or stored omissions.
func (f *omissionFinder) hasSurplusAt(ctx context.Context, height uint64) (hasSurplus bool, err error) {
	err = f.queryIndexes(func(source index.Index) error {
		_, found, err := f.findLatestSurplus(ctx, source, f.scope.SelectHeights(height, height))
		hasSurplus = hasSurplus || found
		return err
	})
	return hasSurplus, err
}

// findLatestHeightOfEachTerm returns the set of the heights of each term's latest event.
func (f *omissionFinder) findLatestHeightOfEachTerm(ctx context.Context) (map[uint64]bool, error) {
	heights := map[uint64]bool{}
	return heights, f.queryIndexes(func(source index.Index) error { return f.addLatestHeights(ctx, source, heights) })
}

func (f *omissionFinder) addLatestHeights(ctx context.Context, source index.Index, heights map[uint64]bool) error {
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
	countCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	source.CountEvents(countCtx, scopes, counts)
	cancel()
	for i, count := range counts {
		if count.Err == nil && count.Count == 0 {
			continue
		}
		listCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		latest, err := source.ListHeights(listCtx, scopes[i], index.Limit{EventCount: 1, Latest: true})
		cancel()
		if err != nil {
			return err
		}
		for _, block := range latest {
			heights[block.Height] = true
		}
	}
	return nil
}
