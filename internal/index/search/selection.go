package search

import (
	"math/bits"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// maxListedTags is the number of postings up to which appendSelectedIndexes reads every tag.
const maxListedTags = 64

// selection is the postings of one group whose keys a query selects.
type selection struct {
	segment.PostingGroup
	keys *keyRange
	// matches has a bit for each selected posting of a sparse group.
	matches    uint32
	queryIndex uint32
	// bounds is the half-open range of the indexes of the group's postings within the limits of the query.
	bounds [2]uint64
}

// addSelection adds a group that openSelections has yet to open, with the position of its header as its start.
func (s *Searcher) addSelection(queryIndex int, keys *keyRange, firstKeyID, position uint64) {
	s.selections = append(s.selections, selection{})
	added := &s.selections[len(s.selections)-1]
	added.Start, added.FirstKeyID, added.keys, added.queryIndex = position, firstKeyID, keys, uint32(queryIndex)
	s.prefetches.addPosition(position)
}

// openSelections opens the groups of the selections from firstIndex, and drops those that lack their keys.
func (s *Searcher) openSelections(firstIndex int) {
	s.prefetches.prefetchLines(&s.Reader, prefetchedGroupSize)
	keptCount := firstIndex
	for i := firstIndex; i < len(s.selections); i++ {
		current, kept := &s.selections[i], &s.selections[keptCount]
		kept.keys, kept.queryIndex = current.keys, current.queryIndex
		kept.Open(&s.Reader, current.FirstKeyID, current.Start)
		if s.matchKeys(kept) {
			keptCount++
		}
	}
	s.selections = s.selections[:keptCount]
}

// matchKeys sets selected.matches, and reports whether the group can have postings of selected.keys.
func (s *Searcher) matchKeys(selected *selection) bool {
	switch {
	case selected.TagWidth == 0:
		return selected.keys.hasKey(selected.FirstKeyID)
	case selected.IsDense():
		return selected.FirstKeyID <= selected.keys.last && selected.keys.findNextKey(selected.FirstKeyID)-selected.FirstKeyID < 1<<selected.TagWidth
	}
	selected.matches = s.matchPostings(&selected.PostingGroup, selected.keys)
	return selected.matches != 0
}

// prefetchTags prefetches what countSelection reads, unless openSelections has.
func (s *Searcher) prefetchTags() {
	for i := range s.selections {
		if selected := &s.selections[i]; selected.Count*selected.TagWidth > prefetchedGroupSize*8 && selected.IsDense() && selected.bounds[0] < selected.bounds[1] {
			s.prefetches.addCountedTags(selected.LayOutRows(), selected.bounds[0], selected.bounds[1])
		}
	}
	s.prefetches.prefetchLines(&s.Reader, 1)
}

// countSelection returns the number of selected postings within selected.bounds.
func (s *Searcher) countSelection(selected *selection) uint64 {
	// Only a malformed list has descending bounds.
	first, end := min(selected.bounds[0], selected.bounds[1]), selected.bounds[1]
	switch {
	case selected.TagWidth == 0 || first == end:
		return end - first
	case selected.IsDense():
		var tags segment.TagSet
		selected.keys.selectTags(&selected.PostingGroup, &tags)
		return s.CountTags(selected.LayOutRows(), &tags, first, end)
	}
	return uint64(bits.OnesCount64(segment.TruncateBits(uint64(selected.matches), end) >> (first % 64)))
}

// appendSelectedHeights appends the heights of the selected postings within selected.bounds, but stops at maxLength.
func (s *Searcher) appendSelectedHeights(heights []uint64, selected selection, maxLength int) []uint64 {
	previousLength := len(heights)
	heights = s.appendSelectedIndexes(heights, selected, maxLength)
	cursor := segment.ListCursor{PostingList: segment.LayOutList(selected.LocateHeights(), selected.Count, s.HeightCount)}
	cursor.Seek(&s.Reader, s.limits[2*selected.queryIndex], selected.bounds[0])
	for i := previousLength; i < len(heights) && s.Err == nil; i++ {
		cursor.SkipTo(&s.Reader, heights[i])
		heights[i] = s.Summary.From + cursor.ReadValue(&s.Reader)
	}
	return heights
}

// appendSelectedIndexes is appendSelectedHeights for the indexes of the postings. It bisects the bounds, so a short list
// in a long group costs no scan of the whole group.
func (s *Searcher) appendSelectedIndexes(indexes []uint64, selected selection, maxLength int) []uint64 {
	if len(indexes) >= maxLength || s.countSelection(&selected) == 0 || s.Err != nil {
		return indexes
	}
	first, end := selected.bounds[0], selected.bounds[1]
	if end-first > maxListedTags {
		lower, upper := selected, selected
		lower.bounds[1], upper.bounds[0] = (first+end)/2, (first+end)/2
		return s.appendSelectedIndexes(s.appendSelectedIndexes(indexes, lower, maxLength), upper, maxLength)
	}
	tagsStart := selected.LocateTags()
	s.TrackBits(tagsStart+first*selected.TagWidth, (end-first)*selected.TagWidth)
	for index := first; index < end && len(indexes) < maxLength; index++ {
		if selected.keys.hasKey(selected.ReadKeyID(s.Data, tagsStart, index)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
