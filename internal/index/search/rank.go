package search

import "github.com/wuyan-lending/bcr/internal/index/segment"

// rankCapacity is the number of ranks that a searcher takes through each step together.
const rankCapacity = 128

// rankBatch holds the arguments of calls of CountBelow.
type rankBatch struct {
	listStarts, listCounts, limits [rankCapacity]uint64
	// boundIndexes has 2i+j for a rank that is bound j of selection i.
	boundIndexes [rankCapacity]int
	length       int
}

// findBounds sets the bounds of each of s.selections to its ranks at both s.limits of its query.
func (s *Searcher) findBounds() {
	batch := &s.ranks
	for i := range s.selections {
		selected := &s.selections[i]
		selected.bounds = [2]uint64{0, selected.Count}
		start := selected.LocateHeights()
		if from := s.limits[2*selected.queryIndex]; from > 0 {
			batch.addSearch(start, selected.Count, from, 2*i)
		}
		if end := s.limits[2*selected.queryIndex+1]; end < s.HeightCount {
			batch.addSearch(start, selected.Count, end, 2*i+1)
		}
		if batch.length > rankCapacity-2 {
			s.flushRanks()
		}
	}
	s.flushRanks()
}

func (b *rankBatch) addSearch(start, count, limit uint64, boundIndex int) {
	i := uint(b.length) % rankCapacity
	b.listStarts[i], b.listCounts[i], b.limits[i], b.boundIndexes[i] = start, count, limit, boundIndex
	b.length++
}

// flushRanks stores the ranks of the batch in s.selections, and empties it.
func (s *Searcher) flushRanks() {
	batch := &s.ranks
	if batch.length == 0 {
		return
	}
	batch.prefetchRanks(&s.Reader, &s.prefetches)
	for i, boundIndex := range batch.boundIndexes[:batch.length] {
		list := segment.LayOutList(batch.listStarts[i], batch.listCounts[i], s.HeightCount)
		s.selections[boundIndex/2].bounds[boundIndex%2] = s.CountBelow(&list, batch.limits[i])
	}
	batch.length = 0
}

// prefetchRanks prefetches the samples, and then the buckets and low bits.
func (b *rankBatch) prefetchRanks(reader *segment.Reader, prefetches *prefetchQueue) {
	for i, limit := range b.limits[:b.length] {
		list := segment.LayOutList(b.listStarts[i], b.listCounts[i], reader.HeightCount)
		prefetches.addRange(list.LocateSample(list.SelectBucket(limit)), 64)
	}
	prefetches.prefetchLines(reader, 1)
	for i, limit := range b.limits[:b.length] {
		list := segment.LayOutList(b.listStarts[i], b.listCounts[i], reader.HeightCount)
		bucket := list.SelectBucket(limit)
		sample, distance := reader.ReadSample(&list, bucket), bucket%segment.SampleInterval
		// A bucket has a mean of at least half a value, and at most one unless the list has no low bits.
		prefetches.addRange(list.BucketsStart+bucket-distance+sample, 2*distance+64)
		prefetches.addRange(list.LowsStart+(sample+distance/2)*list.LowWidth, distance/2*list.LowWidth)
	}
	prefetches.prefetchLines(reader, 1)
}
