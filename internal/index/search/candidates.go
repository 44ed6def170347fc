package search

import "github.com/wuyan-lending/bcr/internal/index/segment"

const (
	// maxProbedKeys is the most candidates that one step adds to a batch.
	maxProbedKeys     = 256
	candidateCapacity = 2 * maxProbedKeys
)

// candidateBatch holds key ranges of which a record may have a key.
type candidateBatch struct {
	queryIndexes [candidateCapacity]int
	references   [candidateCapacity]rangeReference
	// offsetWidths and groupsStarts are those of the records.
	offsetWidths, groupsStarts [candidateCapacity]uint64
	// The first key of a range belongs in one of groupCounts groups from the skip table entry at positions.
	positions, groupCounts [candidateCapacity]uint64
	length                 int
}

func (b *candidateBatch) addCandidate(lookup *recordLookup, reference rangeReference) {
	i := b.length
	b.queryIndexes[i], b.references[i] = lookup.queryIndex, reference
	b.offsetWidths[i], b.groupsStarts[i] = lookup.OffsetWidth, lookup.GroupsStart
	b.positions[i], b.groupCounts[i] = lookup.TableStart, lookup.GroupCount
	b.length++
}

// probeFilter adds the range of each of the probed keys [firstKey, endKey) of plan that passes the key filter of lookup.
func (b *candidateBatch) probeFilter(reader *segment.Reader, lookup *recordLookup, plan *queryPlan, firstKey, endKey int) {
	filter, shift := reader.Data[lookup.FilterStart/8:], lookup.FilterStart%8
	isLarge := 64*lookup.FilterWordCount > segment.PageBits
	if !isLarge {
		reader.TrackBits(lookup.FilterStart, 64*lookup.FilterWordCount)
	}
	for i := firstKey; i < endKey; i++ {
		position := 64 * segment.SelectFilterWord(plan.keyHashes[i], lookup.FilterWordCount)
		if isLarge {
			reader.TrackBits(lookup.FilterStart+position, 64)
		}
		if plan.keyMasks[i]&^(filter.LoadBits(position)>>shift|filter.LoadBits(position+8)<<(8-shift)) == 0 {
			b.addCandidate(lookup, plan.probedRanges[i])
		}
	}
}

// findGroups bisects the skip tables in lockstep until each candidate has one group.
func (b *candidateBatch) findGroups(target *segment.Segment) {
	for i, reference := range b.references[:b.length] {
		// Each group has at least one key, so the busiest keys need no search even in the longest table.
		b.groupCounts[i] = min(b.groupCounts[i], reference.getFirstKeyID()+1)
	}
	for isSearching := true; isSearching; {
		isSearching = false
		for i, groupCount := range b.groupCounts[:b.length] {
			if half := groupCount / 2; half > 0 {
				distance := half * (target.KeyWidth + b.offsetWidths[i])
				isBefore := segment.MaskIfLess(b.references[i].getFirstKeyID(), target.ReadFirstKeyID(b.positions[i]+distance))
				b.positions[i] += distance &^ isBefore
				b.groupCounts[i], isSearching = groupCount-half, true
			}
		}
	}
}

// flushCandidates appends to s.selections the groups that have keys of a candidate, and empties the batch.
func (s *Searcher) flushCandidates() {
	batch, selectionCount := &s.candidates, len(s.selections)
	if batch.length == 0 {
		return
	}
	s.prefetches.prefetchLines(&s.Reader, 1)
	batch.findGroups(s.Segment)
	for i := range batch.length {
		if i == 0 || batch.references[i] != batch.references[i-1] || batch.queryIndexes[i] != batch.queryIndexes[i-1] {
			s.scanSkipTable(i)
		}
	}
	s.openSelections(selectionCount)
	batch.length = 0
}

// scanSkipTable adds a selection for each group that may have a key of a candidate.
func (s *Searcher) scanSkipTable(candidateIndex int) {
	batch := &s.candidates
	queryIndex, position := batch.queryIndexes[candidateIndex], batch.positions[candidateIndex]
	offsetWidth, groupsStart := batch.offsetWidths[candidateIndex], batch.groupsStarts[candidateIndex]
	keys := s.getQueryPlan(queryIndex).getRange(batch.references[candidateIndex])
	for entrySize := s.KeyWidth + offsetWidth; ; {
		firstKeyID, groupOffset := s.ReadTableEntry(position, offsetWidth)
		s.addSelection(queryIndex, keys, firstKeyID, groupsStart+groupOffset)
		if position += entrySize; position >= groupsStart || s.ReadFirstKeyID(position) > keys.last {
			return
		}
		position = s.skipGroups(position, groupsStart, entrySize, keys.findNextKey(s.ReadFirstKeyID(position)))
	}
}

// skipGroups returns the last skip table entry in [position, end) whose first key id is at most KeyID. The entry at
// position is such an entry, and usually the last.
func (s *Searcher) skipGroups(position, end, entrySize, keyID uint64) uint64 {
	for distance := entrySize; distance >= entrySize; {
		if position+distance < end && s.ReadFirstKeyID(position+distance) <= keyID {
			position, distance = position+distance, 2*distance
		} else {
			distance /= 2
		}
	}
	return position
}
