package index

import "slices"

// owned is a value that belongs to the record of an address.
type owned[T any] struct {
	owner hashedAddress
	value T
}

// ownerSorter sorts values by owner in linear expected time, and reuses its buffers between calls.
type ownerSorter[T any] struct {
	sorted     []owned[T]
	bucketEnds []uint32
}

// sortStably returns values in ascending order of owner, in a buffer that is valid until the next call. The first
// sharedBits bits of all hashes must be equal.
func (s *ownerSorter[T]) sortStably(values []owned[T], sharedBits uint64) []owned[T] {
	bucketBits := countBits(uint64(len(values)))
	s.sorted = slices.Grow(s.sorted[:0], len(values))[:len(values)]
	s.bucketEnds = append(s.bucketEnds[:0], make([]uint32, 1<<bucketBits)...)
	for i := range values {
		s.bucketEnds[selectPartition(values[i].owner.hash<<sharedBits, bucketBits)]++
	}
	convertCountsToStarts(s.bucketEnds)
	for i := range values {
		end := &s.bucketEnds[selectPartition(values[i].owner.hash<<sharedBits, bucketBits)]
		s.sorted[*end] = values[i]
		*end++
	}
	var start uint32
	for _, end := range s.bucketEnds {
		if end-start > 1 {
			slices.SortStableFunc(s.sorted[start:end], func(left, right owned[T]) int {
				return left.owner.compare(right.owner)
			})
		}
		start = end
	}
	return s.sorted
}

// convertCountsToStarts replaces each count with the sum of the counts before it.
func convertCountsToStarts(counts []uint32) {
	var total uint32
	for i, count := range counts {
		counts[i] = total
		total += count
	}
}
