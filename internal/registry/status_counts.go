package registry

import (
	"encoding/binary"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// A bucket is an aligned range of 2^shift sequences. statusCountTable counts the claims of each bucket by status, so that
// ListClaims skips the buckets without a match. A seal outside a series changes no count,
// and a batch of entries writes each changed bucket once. See journal/claim-lists.md.
type bucket struct{ shift, index uint64 }

// bucketShifts descends.
var bucketShifts = [...]uint64{24, 16, 8}

func findBucket(shift uint64, sequence Sequence) bucket {
	return bucket{shift, uint64(sequence) >> shift}
}

func (b bucket) makeKey() []byte { return statusCountTable.makeKey(b.shift, b.index) }

func (b bucket) getSequences() sequenceRange {
	return sequenceRange{first: max(Sequence(b.index<<b.shift), 1), last: Sequence((b.index+1)<<b.shift - 1)}
}

// statusCounts counts settled claims. A disproved claim also counts under its status.
type statusCounts struct{ Final, Refuted, Void, Disproved uint32 }

// bucketCounts is stored with encoding/binary, so the order and types of the fields are part of the format.
type bucketCounts struct {
	SeriesClaimCount        uint32
	InSeries, OutsideSeries statusCounts
}

func (c *bucketCounts) selectCounts(stored storedClaim) *statusCounts {
	if stored.isInSeries() {
		return &c.InSeries
	}
	return &c.OutsideSeries
}

// claimTransition is a change of one claim that bucketCounts records.
type claimTransition func(*bucketCounts, storedClaim)

func countSeriesSeal(counts *bucketCounts, _ storedClaim) { counts.SeriesClaimCount++ }

func countDisproof(counts *bucketCounts, stored storedClaim) { counts.selectCounts(stored).Disproved++ }

func countSettlement(counts *bucketCounts, stored storedClaim) {
	switch selected := counts.selectCounts(stored); stored.getStatus() {
	case statusRefuted:
		selected.Refuted++
	case statusVoid:
		selected.Void++
	default:
		selected.Final++
	}
}

// mayMatch reports whether one of claimCount claims with these counts may have the status and evidence that query selects.
func (c statusCounts) mayMatch(query ClaimQuery, claimCount uint32) bool {
	countsByStatus := [...]uint32{
		bcrv1.ClaimStatus_CLAIM_STATUS_UNSPECIFIED: claimCount, statusOpen: claimCount - c.Final - c.Refuted - c.Void,
		statusFinal: c.Final, statusRefuted: c.Refuted, statusVoid: c.Void,
	}
	requiresDisproof := query.HasLateEvidence != nil && *query.HasLateEvidence
	return uint(query.Status) < uint(len(countsByStatus)) && countsByStatus[query.Status] > 0 && (!requiresDisproof || c.Disproved > 0)
}

func (r *reader) loadBucketCounts(target bucket) (counts bucketCounts, _ error) {
	value, err := r.getBytes(target.makeKey())
	if value == nil || err != nil {
		return counts, err
	}
	if _, err := binary.Decode(value, binary.BigEndian, &counts); err != nil {
		return counts, r.database.recordCorruption("status counts of key %x are truncated", target.makeKey())
	}
	return counts, nil
}

// mayBucketMatch reports false only if query selects no claim of target.
func (r *reader) mayBucketMatch(target bucket, query ClaimQuery) (bool, error) {
	sequences := target.getSequences()
	sequences.last = min(sequences.last, r.counters.LastSequence)
	counts, err := r.loadBucketCounts(target)
	outsideCount := uint32(sequences.last+1-sequences.first) - counts.SeriesClaimCount
	return query.SeriesID == 0 && counts.OutsideSeries.mayMatch(query, outsideCount) ||
		!query.ExcludeSeries && counts.InSeries.mayMatch(query, counts.SeriesClaimCount), err
}

// scanMatchingBuckets calls visit, in the order of query, for the claims of candidates in the buckets that may match query.
// It stops when visit returns false or an error.
func (r *reader) scanMatchingBuckets(query ClaimQuery, candidates sequenceRange, shifts []uint64, visit func(Sequence) (bool, error)) (proceed bool, err error) {
	var shift uint64
	if len(shifts) > 0 {
		shift = shifts[0]
	}
	for proceed = true; proceed && err == nil && candidates.first <= candidates.last; {
		next := findBucket(shift, candidates.first)
		if query.NewestFirst {
			next = findBucket(shift, candidates.last)
		}
		overlap := next.getSequences()
		overlap = sequenceRange{max(overlap.first, candidates.first), min(overlap.last, candidates.last)}
		if query.NewestFirst {
			candidates.last = overlap.first - 1
		} else {
			candidates.first = overlap.last + 1
		}
		var mayMatch bool
		if len(shifts) == 0 {
			proceed, err = visit(overlap.first)
		} else if mayMatch, err = r.mayBucketMatch(next, query); mayMatch && err == nil {
			proceed, err = r.scanMatchingBuckets(query, overlap, shifts[1:], visit)
		}
	}
	return proceed, err
}

// countTransition records a change of stored. It can fail only by failing the database, which aborts t.
func (t *transaction) countTransition(stored storedClaim, transition claimTransition) {
	if t.changedBuckets == nil {
		t.changedBuckets = make(map[bucket]*bucketCounts)
	}
	for _, shift := range bucketShifts {
		target := findBucket(shift, stored.sequence)
		counts := t.changedBuckets[target]
		if counts == nil {
			loaded, _ := t.loadBucketCounts(target)
			counts = &loaded
			t.changedBuckets[target] = counts
		}
		transition(counts, stored)
	}
}

func (t *transaction) putChangedBuckets() {
	for target, counts := range t.changedBuckets {
		t.putBytes(target.makeKey(), encodeFixed(counts))
	}
}
