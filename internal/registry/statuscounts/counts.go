// Package statuscounts counts the claims of each bucket by status, so that a list of claims skips the buckets without a match. A
// bucket is an aligned range of 2^shift sequences. A seal outside a series changes no count. See journal/claim-lists.md.
package statuscounts

import (
	"encoding/binary"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

type bucket struct{ shift, index uint64 }

// bucketShifts descends.
var bucketShifts = [...]uint64{24, 16, 8}

func findBucket(shift uint64, sequence claimlog.Sequence) bucket {
	return bucket{shift, uint64(sequence) >> shift}
}

func (b bucket) makeKey() []byte { return keyspace.StatusCountTable.MakeKey(b.shift, b.index) }

func (b bucket) getFirst() claimlog.Sequence { return max(claimlog.Sequence(b.index<<b.shift), 1) }

func (b bucket) getLast() claimlog.Sequence { return claimlog.Sequence((b.index+1)<<b.shift - 1) }

// statusCounts counts settled claims. A disproved claim also counts under its status.
type statusCounts struct{ Final, Refuted, Void, Disproved uint32 }

// bucketCounts is stored with encoding/binary, so the order and types of the fields are part of the format.
type bucketCounts struct {
	SeriesClaimCount        uint32
	InSeries, OutsideSeries statusCounts
}

func loadCounts(tables *keyspace.Reader, target bucket) (counts bucketCounts, _ error) {
	value, err := tables.GetBytes(target.makeKey())
	if value == nil || err != nil {
		return counts, err
	}
	if _, err := binary.Decode(value, binary.BigEndian, &counts); err != nil {
		return counts, tables.RecordCorruption("status counts of key %x are truncated", target.makeKey())
	}
	return counts, nil
}

// Query selects claims of the state that Tables reads, which has LastSequence claims.
type Query struct {
	Tables       *keyspace.Reader
	LastSequence claimlog.Sequence
	// Status is unspecified for any.
	Status                                           bcrv1.ClaimStatus
	RequiresSeries, ExcludesSeries, RequiresDisproof bool
	IsDescending                                     bool
}

// mayMatch reports whether one of claimCount claims with counts may have the status and evidence that q selects.
func (q *Query) mayMatch(counts statusCounts, claimCount uint32) bool {
	countsByStatus := [...]uint32{
		bcrv1.ClaimStatus_CLAIM_STATUS_UNSPECIFIED: claimCount,
		bcrv1.ClaimStatus_CLAIM_STATUS_OPEN:        claimCount - counts.Final - counts.Refuted - counts.Void,
		bcrv1.ClaimStatus_CLAIM_STATUS_FINAL:       counts.Final,
		bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED:     counts.Refuted,
		bcrv1.ClaimStatus_CLAIM_STATUS_VOID:        counts.Void,
	}
	return uint(q.Status) < uint(len(countsByStatus)) && countsByStatus[q.Status] > 0 && (!q.RequiresDisproof || counts.Disproved > 0)
}

// mayBucketMatch reports false only if q selects no claim of target.
func (q *Query) mayBucketMatch(target bucket) (bool, error) {
	counts, err := loadCounts(q.Tables, target)
	outsideCount := uint32(min(target.getLast(), q.LastSequence)+1-target.getFirst()) - counts.SeriesClaimCount
	return !q.RequiresSeries && q.mayMatch(counts.OutsideSeries, outsideCount) || !q.ExcludesSeries && q.mayMatch(counts.InSeries, counts.SeriesClaimCount), err
}

// ScanCandidates calls visit, in the order of q, for the claims from first through last in the buckets that may match. It stops
// when visit returns false or an error.
func (q *Query) ScanCandidates(first, last claimlog.Sequence, visit func(claimlog.Sequence) (bool, error)) error {
	_, err := q.scanBuckets(first, last, bucketShifts[:], visit)
	return err
}

func (q *Query) scanBuckets(first, last claimlog.Sequence, shifts []uint64, visit func(claimlog.Sequence) (bool, error)) (proceed bool, err error) {
	var shift uint64
	if len(shifts) > 0 {
		shift = shifts[0]
	}
	for proceed = true; proceed && err == nil && first <= last; {
		next := findBucket(shift, first)
		if q.IsDescending {
			next = findBucket(shift, last)
		}
		overlapFirst, overlapLast := max(next.getFirst(), first), min(next.getLast(), last)
		if q.IsDescending {
			last = overlapFirst - 1
		} else {
			first = overlapLast + 1
		}
		var mayMatch bool
		if len(shifts) == 0 {
			proceed, err = visit(overlapFirst)
		} else if mayMatch, err = q.mayBucketMatch(next); mayMatch && err == nil {
			proceed, err = q.scanBuckets(overlapFirst, overlapLast, shifts[1:], visit)
		}
	}
	return proceed, err
}
