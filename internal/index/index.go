// Package index counts and locates the events of a scope without reading blocks.
//
// An index is a directory of immutable, checksummed, memory-mapped segments, each for one height range. A segment
// maps an address to a record, and a record holds one posting list for each (topic 0, contract, slot mask) under
// which the address occurs. A posting list is the sorted heights of its events, with multiplicity, and neighboring lists
// are stored merged. The list of all events of a (contract, topic 0) is in a record of the topic, under the mask of
// claim.NoSlot. The lists that a scope selects are disjoint, so their counts add. Addresses and keys are stored in full,
// so counts are exact.
//
// This package reads and extends a directory. Package segment lays out one file, search queries it, and encode writes it.
package index

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/search"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// MaxListedEvents is the largest Limit.EventCount.
const MaxListedEvents = 1 << 20

// Index answers queries about the events of a scope. Implementations are safe for concurrent use.
//
// Errors are *apierror.Error values. The reason is RangeNotCovered for a gap or a range past the head, WrongSource,
// FailedPrecondition for a scope of another shard, StorageFailure for a corrupt segment, or Unavailable.
type Index interface {
	// CountEvents sets results[i] to the event count of scopes[i]. The slices have the same length.
	CountEvents(ctx context.Context, scopes []claim.Scope, results []CountResult)
	// ListHeights returns the blocks that have events of scope, in ascending order.
	ListHeights(ctx context.Context, scope claim.Scope, limit Limit) ([]HeightCount, error)
}

type (
	// CountResult is the number of events in a scope, or the reason why it is unknown.
	CountResult = search.CountResult
	// HeightRange is an inclusive range of heights.
	HeightRange = segment.HeightRange
	// SegmentInfo describes one segment file.
	SegmentInfo = segment.Info
	// Shard is one part of an index.
	Shard = segment.Shard
)

// HeightCount is the number of a scope's events in one block.
type HeightCount struct {
	Height uint64
	Count  uint32
}

// Limit selects the shortest prefix of a scope's range that has at least EventCount events, or the whole range if it
// has fewer. With Latest, it selects the shortest such suffix.
type Limit struct {
	EventCount uint32
	Latest     bool
}

// Coverage describes the segments of one directory.
type Coverage struct {
	SourceID common.Hash
	Shard    Shard
	// AttestorEpoch is the earliest epoch on whose attestors the index relies, or 0 if that is unknown.
	AttestorEpoch uint64
	// Segments are disjoint and in ascending order. There may be gaps between them.
	Segments []SegmentInfo
}

// listGaps returns the parts of heights that no segment covers.
func (c Coverage) listGaps(heights HeightRange) (gaps []HeightRange) {
	for _, info := range c.Segments {
		if heights.From < info.From && heights.From <= heights.Through {
			gaps = append(gaps, HeightRange{From: heights.From, Through: min(info.From-1, heights.Through)})
		}
		heights.From = max(heights.From, info.Through+1)
	}
	if heights.From <= heights.Through {
		gaps = append(gaps, heights)
	}
	return gaps
}

func newGapError(gap HeightRange) error {
	return apierror.New(apierror.RangeNotCovered, "the index lacks %s", gap)
}

// CountScope returns the number of events in one scope.
func CountScope(ctx context.Context, index Index, scope claim.Scope) (uint64, error) {
	var results [1]CountResult
	index.CountEvents(ctx, []claim.Scope{scope}, results[:])
	return results[0].Count, results[0].Err
}
