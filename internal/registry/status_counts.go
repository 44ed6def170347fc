package registry

import (
	"encoding/binary"
	"maps"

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

// maxCachedBucketCount is twice the number of the smallest buckets that the recent claims fill.
const maxCachedBucketCount = 2 * maxRecentClaimCount >> 8

type cachedCounts struct {
	bucketCounts
	// isChanged reports that the bucket is in transaction.changedBuckets.
	isChanged bool
}

func (c *bucketCounts) selectCounts(isInSeries bool) *statusCounts {
	if isInSeries {
		return &c.InSeries
	}
	return &c.OutsideSeries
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

func (t *transaction) countSeriesSeal(sequence Sequence) {
	t.editBuckets(sequenceRange{sequence, sequence}, func(counts *bucketCounts, _ uint32) { counts.SeriesClaimCount++ })
}

func (t *transaction) countDisproof(stored storedClaim) {
	t.editBuckets(sequenceRange{stored.sequence, stored.sequence}, func(counts *bucketCounts, _ uint32) { counts.selectCounts(stored.isInSeries()).Disproved++ })
}

func (t *transaction) countSettlements(sequences sequenceRange, isInSeries bool, status bcrv1.ClaimStatus) {
	t.editBuckets(sequences, func(counts *bucketCounts, claimCount uint32) {
		switch selected := counts.selectCounts(isInSeries); status {
		case statusRefuted:
			selected.Refuted += claimCount
		case statusVoid:
			selected.Void += claimCount
		default:
			selected.Final += claimCount
		}
	})
}

// editBuckets calls edit for each bucket that overlaps sequences, with the size of the overlap. It can fail only by failing the
// database, which aborts t.
func (t *transaction) editBuckets(sequences sequenceRange, edit func(counts *bucketCounts, claimCount uint32)) {
	for _, shift := range bucketShifts {
		for first := sequences.first; first <= sequences.last; {
			target := findBucket(shift, first)
			cached := t.cache.buckets[target]
			if cached == nil {
				cached = new(cachedCounts)
				cached.bucketCounts, _ = t.loadBucketCounts(target)
				t.cache.buckets[target] = cached
			}
			if !cached.isChanged {
				cached.isChanged, t.changedBuckets = true, append(t.changedBuckets, target)
			}
			end := min(target.getSequences().last, sequences.last) + 1
			edit(&cached.bucketCounts, uint32(end-first))
			first = end
		}
	}
}

// addEmptyBuckets caches the buckets that begin with the claim with sequence, which has just been sealed.
func (t *transaction) addEmptyBuckets(sequence Sequence) {
	for _, shift := range bucketShifts {
		if target := findBucket(shift, sequence); target.getSequences().first == sequence {
			t.cache.buckets[target] = new(cachedCounts)
		}
	}
}

func (t *transaction) putChangedBuckets() {
	for _, target := range t.changedBuckets {
		cached := t.cache.buckets[target]
		cached.isChanged = false
		t.putBytes(target.makeKey(), encodeFixed(&cached.bucketCounts))
	}
	if len(t.cache.buckets) > maxCachedBucketCount {
		// Ticks and refutations rarely change the buckets of settled claims.
		maps.DeleteFunc(t.cache.buckets, func(cached bucket, _ *cachedCounts) bool {
			last := cached.getSequences().last
			return last <= t.counters.SettledThrough || last+maxRecentClaimCount <= t.counters.LastSequence
		})
	}
}
