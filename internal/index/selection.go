package index

import "math/bits"

// maxListedTags is the number of postings up to which appendSelectedIndexes reads every tag.
const maxListedTags = 64

// selection is the postings of one group whose keys a query selects.
type selection struct {
	postingGroup
	keys *keyRange
	// matches has a bit for each selected posting of a sparse group.
	matches    uint32
	queryIndex uint32
	// bounds is the half-open range of the indexes of the group's postings within the limits of the query.
	bounds [2]uint64
}

// addSelection adds a group that openSelections has yet to open, with the position of its header as its start.
func (s *searcher) addSelection(queryIndex int, keys *keyRange, firstKeyID, position uint64) {
	s.selections = append(s.selections, selection{})
	added := &s.selections[len(s.selections)-1]
	added.start, added.firstKeyID, added.keys, added.queryIndex = position, firstKeyID, keys, uint32(queryIndex)
	s.prefetches.add(position)
}

// openSelections opens the groups of the selections from firstIndex, and drops those that lack their keys.
func (s *searcher) openSelections(firstIndex int) {
	s.prefetches.flush(s.segment, prefetchedGroupSize)
	keptCount := firstIndex
	for i := firstIndex; i < len(s.selections); i++ {
		current, kept := &s.selections[i], &s.selections[keptCount]
		kept.keys, kept.queryIndex = current.keys, current.queryIndex
		kept.open(&s.segmentReader, current.firstKeyID, current.start)
		if s.matchKeys(kept) {
			keptCount++
		}
	}
	s.selections = s.selections[:keptCount]
}

// matchKeys sets selected.matches, and reports whether the group can have postings of selected.keys.
func (s *searcher) matchKeys(selected *selection) bool {
	switch {
	case selected.tagWidth == 0:
		return selected.keys.hasKey(selected.firstKeyID)
	case selected.isDense():
		return selected.keys.selectTags(&selected.postingGroup) != tagSet{}
	}
	selected.matches = s.matchPostings(&selected.postingGroup, selected.keys)
	return selected.matches != 0
}

// prefetchTags prefetches what countSelection reads.
func (s *searcher) prefetchTags() {
	for i := range s.selections {
		if selected := &s.selections[i]; selected.isDense() && selected.bounds[0] < selected.bounds[1] {
			s.prefetches.addCountedTags(selected.layOutRows(), selected.bounds[0], selected.bounds[1])
		}
	}
	s.prefetches.flush(s.segment, 1)
}

// countSelection returns the number of selected postings within selected.bounds.
func (s *searcher) countSelection(selected *selection) uint64 {
	// Only a malformed list has descending bounds.
	first, end := min(selected.bounds[0], selected.bounds[1]), selected.bounds[1]
	switch {
	case selected.tagWidth == 0:
		return end - first
	case selected.isDense():
		tags := selected.keys.selectTags(&selected.postingGroup)
		return s.countTags(selected.layOutRows(), &tags, first, end)
	}
	return uint64(bits.OnesCount64(truncateBits(uint64(selected.matches), end) >> (first % 64)))
}

// appendSelectedHeights appends the heights of the selected postings within selected.bounds, but stops at maxLength.
func (s *searcher) appendSelectedHeights(heights []uint64, selected selection, maxLength int) []uint64 {
	previousLength := len(heights)
	heights = s.appendSelectedIndexes(heights, selected, maxLength)
	cursor := listCursor{postingList: layOutList(selected.locateHeights(), selected.count, s.heightCount)}
	cursor.seek(&s.segmentReader, s.limits[2*selected.queryIndex], selected.bounds[0])
	for i := previousLength; i < len(heights) && s.err == nil; i++ {
		cursor.skipTo(&s.segmentReader, heights[i])
		heights[i] = s.Summary.From + cursor.readValue(&s.segmentReader)
	}
	return heights
}

// appendSelectedIndexes is appendSelectedHeights for the indexes of the postings. It bisects the bounds, so a short list
// in a long group costs no scan of the whole group.
func (s *searcher) appendSelectedIndexes(indexes []uint64, selected selection, maxLength int) []uint64 {
	if len(indexes) >= maxLength || s.countSelection(&selected) == 0 || s.err != nil {
		return indexes
	}
	first, end := selected.bounds[0], selected.bounds[1]
	if end-first > maxListedTags {
		lower, upper := selected, selected
		lower.bounds[1], upper.bounds[0] = (first+end)/2, (first+end)/2
		return s.appendSelectedIndexes(s.appendSelectedIndexes(indexes, lower, maxLength), upper, maxLength)
	}
	tagsStart := selected.locateTags()
	s.trackBits(tagsStart+first*selected.tagWidth, (end-first)*selected.tagWidth)
	for index := first; index < end && len(indexes) < maxLength; index++ {
		if selected.keys.hasKey(selected.readKeyID(s.data, tagsStart, index)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
