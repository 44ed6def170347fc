package search

import (
	"slices"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

const (
	// rankedSelectionCount is the number of selections that a searcher takes through each step together.
	rankedSelectionCount = 64
	// A list of up to maxShortListBits is prefetched and tracked whole, which takes fewer instructions than finding the parts of a rank.
	maxShortListBits = 8 * cacheLineBits
)

// rankedList is the heights of a selection, with the limits of its query.
type rankedList struct {
	segment.PostingList
	limits [2]uint64
	bounds *[2]uint64
}

// rankBatch has the lists whose ranks are pending.
type rankBatch struct {
	shortLists, longLists [rankedSelectionCount]rankedList
}

// findBounds sets the bounds of each of s.selections to its ranks at both s.limits of its query.
func (s *Searcher) findBounds() {
	for selections := range slices.Chunk(s.selections, rankedSelectionCount) {
		shortLists, longLists := s.layOutLists(selections)
		s.prefetches.prefetchLines(&s.Reader, 1)
		s.prefetchBuckets(longLists)
		data, heightCount := s.Data, s.HeightCount
		for i := range shortLists {
			list := &shortLists[i]
			if list.limits[0] > 0 {
				list.bounds[0] = list.CountBelowUntracked(data, list.limits[0])
			}
			if list.limits[1] < heightCount {
				list.bounds[1] = list.CountBelowUntracked(data, list.limits[1])
			}
		}
		for i := range longLists {
			list := &longLists[i]
			list.bounds[0], list.bounds[1] = s.CountBelow(&list.PostingList, list.limits[0]), s.CountBelow(&list.PostingList, list.limits[1])
		}
	}
}

// layOutLists sets the bounds of each selection to its whole group, and returns the lists of those that need a rank. It queues the
// prefetches of the short lists, and of the samples of the long ones.
func (s *Searcher) layOutLists(selections []selection) (shortLists, longLists []rankedList) {
	shortLists, longLists = s.ranks.shortLists[:0], s.ranks.longLists[:0]
	for i := range selections {
		selected := &selections[i]
		selected.bounds[0], selected.bounds[1] = 0, selected.Count
		from, end := s.limits[2*selected.queryIndex], s.limits[2*selected.queryIndex+1]
		if from == 0 && end >= s.HeightCount {
			continue
		}
		start, list := selected.LocateHeights(), &shortLists[:len(shortLists)+1][len(shortLists)]
		list.LayOut(start, selected.Count, s.HeightCount)
		list.limits[0], list.limits[1], list.bounds = from, end, &selected.bounds
		if size := list.LocateEnd() - start; size <= maxShortListBits {
			shortLists = shortLists[:len(shortLists)+1]
			s.TrackBits(start, size)
			s.prefetches.addRange(start, size)
			continue
		}
		longLists = append(longLists, *list)
		s.prefetches.addPosition(list.LocateSample(list.SelectBucket(from)))
		s.prefetches.addPosition(list.LocateSample(list.SelectBucket(end)))
	}
	return shortLists, longLists
}

// prefetchBuckets prefetches the buckets and low bits of both ranks of each list.
func (s *Searcher) prefetchBuckets(lists []rankedList) {
	for i := range lists {
		list := &lists[i]
		for _, limit := range &list.limits {
			bucket := list.SelectBucket(limit)
			sample, distance := list.LoadSample(s.Data, bucket), bucket%segment.SampleInterval
			// A bucket has a mean of at least half a value, and at most one unless the list has no low bits.
			s.prefetches.addEnds(list.BucketsStart+bucket-distance+sample, 2*distance+64)
			s.prefetches.addEnds(list.LowsStart+(sample+distance/2)*list.LowWidth, distance/2*list.LowWidth)
		}
	}
	s.prefetches.prefetchLines(&s.Reader, 1)
}
