package index

// rankCapacity is the number of ranks that a searcher takes through each step together.
const rankCapacity = 128

// rankBatch holds the arguments and results of calls of countBelow, as arrays for vector loads.
type rankBatch struct {
	listStarts, listCounts, limits, ranks [rankCapacity]uint64
	// sumIndexes has the index in searcher.rankSums to which each rank is added.
	sumIndexes [rankCapacity]int
	scratch    [7][rankCapacity]uint64 //nolint:unused // computeRanksVector uses it.
	length     int
}

// sumRanks adds to s.rankSums the rank of each of s.lists at both s.limits of its query.
func (s *searcher) sumRanks() {
	batch := &s.ranks
	for _, list := range s.lists {
		sumIndex := 2 * list.queryIndex
		if from := s.limits[sumIndex]; from > 0 {
			batch.add(list, from, sumIndex)
		}
		if end := s.limits[sumIndex+1]; end < s.heightCount {
			batch.add(list, end, sumIndex+1)
		} else {
			s.rankSums[sumIndex+1] += list.count
		}
		if batch.length > rankCapacity-2 {
			s.flushRanks()
		}
	}
	s.flushRanks()
}

func (b *rankBatch) add(list selectedList, limit uint64, sumIndex int) {
	i := uint(b.length) % rankCapacity
	b.listStarts[i], b.listCounts[i], b.limits[i], b.sumIndexes[i] = list.start, list.count, limit, sumIndex
	b.length++
}

// flushRanks adds the ranks of the batch to s.rankSums, and empties it.
func (s *searcher) flushRanks() {
	batch := &s.ranks
	if batch.length == 0 {
		return
	}
	if hasVectors {
		computeRanksVector(batch, s.segment)
	} else {
		batch.prefetchRanks(&s.segmentReader, &s.prefetches)
	}
	for i, rank := range batch.ranks[:batch.length] {
		if rank == unresolved {
			list := layOutList(batch.listStarts[i], batch.listCounts[i], s.heightCount)
			rank = s.countBelow(&list, batch.limits[i])
		}
		s.rankSums[batch.sumIndexes[i]] += rank
	}
	batch.length = 0
}

// prefetchRanks prefetches the samples, and then the buckets and low bits. It leaves every rank unresolved.
func (b *rankBatch) prefetchRanks(reader *segmentReader, prefetches *prefetchQueue) {
	for i, limit := range b.limits[:b.length] {
		list := layOutList(b.listStarts[i], b.listCounts[i], reader.heightCount)
		prefetches.addRange(list.locateSample(list.selectBucket(limit)), 64)
		b.ranks[i] = unresolved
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
