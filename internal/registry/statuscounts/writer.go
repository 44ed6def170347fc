package statuscounts

import (
	"maps"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// minEvictionCount is the number of cached buckets below which a Writer evicts none.
const minEvictionCount = 1024

// Writer changes the counts of one database. It keeps those of the recent claims in memory, and writes each changed bucket once
// for each commit. Its methods can fail only by failing the database, through tables. One goroutine owns it.
type Writer struct {
	buckets map[bucket]*cachedCounts
	changed []bucket
	// retainedCount is the size of buckets after the last eviction.
	retainedCount int
}

type cachedCounts struct {
	bucketCounts
	// isChanged reports that the bucket is in Writer.changed.
	isChanged bool
}

// NewWriter returns a writer that has cached nothing.
func NewWriter() *Writer { return &Writer{buckets: make(map[bucket]*cachedCounts)} }

func (c *bucketCounts) selectCounts(isInSeries bool) *statusCounts {
	if isInSeries {
		return &c.InSeries
	}
	return &c.OutsideSeries
}

// CountSeal must be called for each claim in seal order, before the other methods are.
func (w *Writer) CountSeal(tables *keyspace.Reader, sequence claimlog.Sequence, isInSeries bool) {
	for _, shift := range bucketShifts {
		if target := findBucket(shift, sequence); target.getFirst() == sequence {
			w.buckets[target] = new(cachedCounts) // This spares the lookup of an absent key.
		}
	}
	if isInSeries {
		w.editBuckets(tables, sequence, sequence, func(counts *bucketCounts, _ uint32) { counts.SeriesClaimCount++ })
	}
}

// CountDisproof counts the first late evidence against a claim.
func (w *Writer) CountDisproof(tables *keyspace.Reader, sequence claimlog.Sequence, isInSeries bool) {
	w.editBuckets(tables, sequence, sequence, func(counts *bucketCounts, _ uint32) { counts.selectCounts(isInSeries).Disproved++ })
}

// CountSettlements counts that the claims from first through last get status.
func (w *Writer) CountSettlements(tables *keyspace.Reader, first, last claimlog.Sequence, isInSeries bool, status bcrv1.ClaimStatus) {
	w.editBuckets(tables, first, last, func(counts *bucketCounts, claimCount uint32) {
		switch selected := counts.selectCounts(isInSeries); status {
		case bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED:
			selected.Refuted += claimCount
		case bcrv1.ClaimStatus_CLAIM_STATUS_VOID:
			selected.Void += claimCount
		default:
			selected.Final += claimCount
		}
	})
}

// editBuckets calls edit for each bucket that overlaps the claims from first through last, with the size of the overlap.
func (w *Writer) editBuckets(tables *keyspace.Reader, first, last claimlog.Sequence, edit func(counts *bucketCounts, claimCount uint32)) {
	for _, shift := range bucketShifts {
		for start := first; start <= last; {
			target := findBucket(shift, start)
			cached := w.buckets[target]
			if cached == nil {
				cached = new(cachedCounts)
				cached.bucketCounts, _ = loadCounts(tables, target)
				w.buckets[target] = cached
			}
			if !cached.isChanged {
				cached.isChanged, w.changed = true, append(w.changed, target)
			}
			end := min(target.getLast(), last) + 1
			edit(&cached.bucketCounts, uint32(end-start))
			start = end
		}
	}
}

// WriteChanges calls put with the pair of each changed bucket. It may then forget the buckets of the claims through coldThrough.
func (w *Writer) WriteChanges(put func(key, value []byte), coldThrough claimlog.Sequence) {
	for _, target := range w.changed {
		cached := w.buckets[target]
		cached.isChanged = false
		put(target.makeKey(), keyspace.EncodeFixed(&cached.bucketCounts))
	}
	if w.changed = w.changed[:0]; len(w.buckets) > max(2*w.retainedCount, minEvictionCount) {
		maps.DeleteFunc(w.buckets, func(cached bucket, _ *cachedCounts) bool { return cached.getLast() <= coldThrough })
		w.retainedCount = len(w.buckets)
	}
}
