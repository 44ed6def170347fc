package encode

import (
	"slices"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// owned is a value that belongs to the record of an address.
type owned[T any] struct {
	owner segment.HashedAddress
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
	radixBits := segment.CountBits(uint64(len(values)))
	s.sorted = slices.Grow(s.sorted[:0], len(values))[:len(values)]
	s.bucketEnds = append(s.bucketEnds[:0], make([]uint32, 1<<radixBits)...)
	for i := range values {
		s.bucketEnds[segment.SelectPartition(values[i].owner.Hash<<sharedBits, radixBits)]++
	}
	convertCountsToStarts(s.bucketEnds)
	for i := range values {
		end := &s.bucketEnds[segment.SelectPartition(values[i].owner.Hash<<sharedBits, radixBits)]
		s.sorted[*end] = values[i]
		*end++
	}
	var start uint32
	for _, end := range s.bucketEnds {
		if end-start > 1 {
			slices.SortStableFunc(s.sorted[start:end], func(left, right owned[T]) int {
				return left.owner.Compare(right.owner)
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

// keyedValue packs a 32-bit key and a 32-bit value so that they sort in that order.
type keyedValue uint64

func newKeyedValue(key, value uint32) keyedValue { return keyedValue(key)<<32 | keyedValue(value) }

func (v keyedValue) getKey() uint64   { return uint64(v >> 32) }
func (v keyedValue) getValue() uint64 { return uint64(uint32(v)) }

// minRadixSortLength is the length from which a radix sort is faster than a comparison sort.
const minRadixSortLength = 48

// keySorter sorts the postings of one record, and reuses its buffer between calls.
type keySorter struct {
	scratch []keyedValue
}

// sortByKey returns values in ascending order. Those with one key must already ascend, and the keys must fit
// KeyWidth bits. It overwrites values, and the result is valid until the next call.
func (s *keySorter) sortByKey(values []keyedValue, keyWidth uint64) []keyedValue {
	if len(values) < minRadixSortLength {
		slices.Sort(values)
		return values
	}
	s.scratch = slices.Grow(s.scratch[:0], len(values))
	sorted := s.scratch[:len(values)]
	for shift := uint64(32); shift < 32+keyWidth; shift += 8 {
		var ends [256]uint32
		for _, value := range values {
			ends[uint8(value>>(shift%64))]++
		}
		convertCountsToStarts(ends[:])
		for _, value := range values {
			end := &ends[uint8(value>>(shift%64))]
			sorted[*end] = value
			*end++
		}
		values, sorted = sorted, values
	}
	return values
}
