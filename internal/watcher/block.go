package watcher

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// proveBlock returns at least one verified proof of an omission at height, from the first source that has any. No
// proof is repeated or has one of excludedLogIndexes. The error is errUnprovenSurplus if every source says that there is none.
func (f *omissionFinder) proveBlock(ctx context.Context, height uint64, excludedLogIndexes []uint32) ([]*bcrv1.EventProof, error) {
	scope := f.scope.SelectHeights(height, height)
	request := &bcrv1.ProveEventsRequest{
		Scope:              scope.ToEncodedProto(),
		CheckpointHeight:   f.checkpoint.Height,
		ExcludedLogIndexes: excludedLogIndexes,
		LatestOnly:         f.isLatestOnly,
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var denialCount atomic.Int64
	proofs, _, err := client.CallSources(ctx, f.sourceSet.SelectBlockSources(height), 1, func(ctx context.Context, source client.Source) ([]*bcrv1.EventProof, error) {
		response, err := source.ProveEvents(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(response.GetProofs()) == 0 {
			denialCount.Add(1)
			return nil, errors.New("the source finds no omission")
		}
		if err := checkDistinctProofs(response.GetProofs(), excludedLogIndexes); err != nil {
			return nil, err
		}
		return response.GetProofs(), scope.VerifyOmissions(f.Genesis.Source, f.checkpoint, f.positions, response.GetProofs())
	})
	if denialCount.Load() == int64(len(f.Sources)) {
		return nil, errUnprovenSurplus
	}
	return proofs, err
}

// checkDistinctProofs returns an error if two proofs have one log index, or one has a log index in the sorted excludedLogIndexes.
func checkDistinctProofs(proofs []*bcrv1.EventProof, excludedLogIndexes []uint32) error {
	isProved := map[uint32]bool{}
	for _, proof := range proofs {
		position := getPosition(proof)
		if _, isExcluded := slices.BinarySearch(excludedLogIndexes, position.LogIndex); isExcluded || isProved[position.LogIndex] {
			return apierror.New(apierror.InvalidProof, "the source returned a repeated or excluded event at %s", position)
		}
		isProved[position.LogIndex] = true
	}
	return nil
}

// blockMatches has the log indexes of one block's events in a claim's scope.
type blockMatches struct {
	// all is in ascending order.
	all, lastOfEachTerm []uint32
}

// readMatches downloads the block at height, and verifies it under the claim's checkpoint.
func (f *omissionFinder) readMatches(ctx context.Context, height uint64) (matches blockMatches, err error) {
	ctx, cancel := context.WithTimeout(ctx, splitReadTimeout)
	defer cancel()
	err = remote.NewAttestedBlocks(f.sourceSet, f.Genesis.Source, f.checkpoint).ScanBlocks(ctx, height, height, func(block *ledger.Block) error {
		matches = blockMatches{all: f.scope.ListLogIndexes(block), lastOfEachTerm: f.scope.ListLastMatches(block, nil, false)}
		return nil
	})
	return matches, err
}

// listOmitted returns those of logIndexes at height that are neither members nor stored omissions.
func (f *omissionFinder) listOmitted(height uint64, logIndexes []uint32) []uint32 {
	excluded := index.ListLogIndexes(f.excluded, height)
	return slices.DeleteFunc(slices.Clone(logIndexes), func(logIndex uint32) bool {
		_, isExcluded := slices.BinarySearch(excluded, logIndex)
		return isExcluded
	})
}

// isBlockComplete reports whether the attested block at height could be read, and has no omission that is not stored.
func (f *omissionFinder) isBlockComplete(ctx context.Context, height uint64) bool {
	matches, err := f.readMatches(ctx, height)
	return err == nil && len(f.listOmitted(height, matches.all)) == 0
}
