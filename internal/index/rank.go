package index

// rankCapacity is the number of ranks that a searcher takes through each step together.
const rankCapacity = 128

// rankBatch holds the arguments of calls of countBelow.
type rankBatch struct {
	listStarts, listCounts, limits [rankCapacity]uint64
	// boundIndexes has 2i+j for a rank that is bound j of selection i.
	boundIndexes [rankCapacity]int
	length       int
}

// findBounds sets the bounds of each of s.selections to its ranks at both s.limits of its query.
func (s *searcher) findBounds() {
	batch := &s.ranks
	for i := range s.selections {
		selected := &s.selections[i]
		selected.bounds = [2]uint64{0, selected.count}
		start := selected.locateHeights()
		if from := s.limits[2*selected.queryIndex]; from > 0 {
			batch.add(start, selected.count, from, 2*i)
		}
		if end := s.limits[2*selected.queryIndex+1]; end < s.heightCount {
			batch.add(start, selected.count, end, 2*i+1)
		}
		if batch.length > rankCapacity-2 {
			s.flushRanks()
		}
	}
	s.flushRanks()
}

func (b *rankBatch) add(start, count, limit uint64, boundIndex int) {
	i := uint(b.length) % rankCapacity
	b.listStarts[i], b.listCounts[i], b.limits[i], b.boundIndexes[i] = start, count, limit, boundIndex
	b.length++
}

// flushRanks stores the ranks of the batch in s.selections, and empties it.
func (s *searcher) flushRanks() {
	batch := &s.ranks
	if batch.length == 0 {
		return
	}
	batch.prefetchRanks(&s.segmentReader, &s.prefetches)
	for i, boundIndex := range batch.boundIndexes[:batch.length] {
		list := layOutList(batch.listStarts[i], batch.listCounts[i], s.heightCount)
		s.selections[boundIndex/2].bounds[boundIndex%2] = s.countBelow(&list, batch.limits[i])
	}
	batch.length = 0
}

// prefetchRanks prefetches the samples, and then the buckets and low bits.
func (b *rankBatch) prefetchRanks(reader *segmentReader, prefetches *prefetchQueue) {
	for i, limit := range b.limits[:b.length] {
		list := layOutList(b.listStarts[i], b.listCounts[i], reader.heightCount)
		prefetches.addRange(list.locateSample(list.selectBucket(limit)), 64)
	}
	prefetches.flush(reader.segment, 1)
	for i, limit := range b.limits[:b.length] {
		list := layOutList(b.listStarts[i], b.listCounts[i], reader.heightCount)
		bucket := list.selectBucket(limit)
		sample, distance := reader.readSample(&list, bucket), bucket%sampleInterval
		// A bucket has a mean of at least half a value, and at most one unless the list has no low bits.
		prefetches.addRange(list.bucketsStart+bucket-distance+sample, 2*distance+64)
		prefetches.addRange(list.lowsStart+(sample+distance/2)*list.lowWidth, distance/2*list.lowWidth)
	}
	prefetches.flush(reader.segment, 1)
}
