package index

import "math"

// candidate is a range of keys of which a record may have some. The record's skip table is verified.
type candidate struct {
	keys   *keyRange
	lookup *recordLookup
	// keys.first belongs in one of groupCount groups from the skip table entry at position.
	position, groupCount, entrySize uint64
}

// candidateGroup is a group whose range of key ids includes one of keys.
type candidateGroup struct {
	keys                 *keyRange
	position, firstKeyID uint64
	queryIndex           int
}

// findGroups sets s.candidateGroups from s.candidates.
func (s *searcher) findGroups() {
	s.bisectSkipTables()
	s.candidateGroups = s.candidateGroups[:0]
	for i := range s.candidates {
		s.scanSkipTable(&s.candidates[i])
	}
	s.prefetches.flush(s.segment, 1)
}

// bisectSkipTables narrows each candidate to one group. The searches run in lockstep, so that their cache misses overlap.
func (s *searcher) bisectSkipTables() {
	data, keyWidth := s.data, s.keyWidth
	for isSearching := true; isSearching; {
		isSearching = false
		for i := range s.candidates {
			current := &s.candidates[i]
			if half := current.groupCount / 2; half > 0 {
				distance := half * current.entrySize
				current.position += distance &^ maskIfLess(current.keys.first, truncateBits(data.loadBits(current.position+distance), keyWidth))
				current.groupCount, isSearching = current.groupCount-half, true
			}
		}
	}
}

// scanSkipTable adds the groups of a candidate, from the one at its position.
func (s *searcher) scanSkipTable(current *candidate) {
	keys, lookup := current.keys, current.lookup
	firstKeyID, groupOffset := s.readTableEntry(current.position, lookup.offsetWidth)
	for position := current.position + current.entrySize; firstKeyID <= keys.last; position += current.entrySize {
		nextKeyID, nextOffset := uint64(math.MaxUint64), uint64(0)
		if position < lookup.groupsStart {
			nextKeyID, nextOffset = s.readTableEntry(position, lookup.offsetWidth)
		}
		if keys.findNextKey(firstKeyID) < nextKeyID {
			s.candidateGroups = append(s.candidateGroups, candidateGroup{keys, lookup.groupsStart + groupOffset, firstKeyID, lookup.queryIndex})
			s.prefetches.addRange(lookup.groupsStart+groupOffset, cacheLineBits)
		}
		firstKeyID, groupOffset = nextKeyID, nextOffset
	}
}

// matchGroups adds a selection for each of s.candidateGroups that has one of its keys.
func (s *searcher) matchGroups() {
	var group groupHeader
	for i := range s.candidateGroups {
		current := &s.candidateGroups[i]
		group.open(&s.segmentReader, current.position)
		s.addSelection(&group.listGroup, current.keys.matchGroup(s.data, &group, current.firstKeyID), current.queryIndex)
	}
}

// matchOnlyGroup adds a selection for the keys of plan in the record of lookup, which has one group.
func (s *searcher) matchOnlyGroup(lookup *recordLookup, plan *queryPlan) {
	var group groupHeader
	var tags tagSet
	group.open(&s.segmentReader, lookup.groupsStart)
	keyID, _ := s.readTableEntry(lookup.tableStart, 0)
	for tag := range group.length {
		if plan.mayHaveKey(keyID) && plan.hasKey(keyID) {
			tags |= 1 << tag
		}
		keyID += group.readKeyGap(s.data, tag) + 1
	}
	s.addSelection(&group.listGroup, tags, lookup.queryIndex)
}

func (s *searcher) addSelection(group *listGroup, tags tagSet, queryIndex int) {
	if tags != 0 {
		s.selections = append(s.selections, selection{*group, tags, int32(queryIndex)})
	}
}
