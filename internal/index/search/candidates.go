package search

import "github.com/wuyan-lending/bcr/internal/index/segment"

const candidateCapacity = 256

// candidate is a key range of which a record may have a key.
type candidate struct {
	queryIndex int
	reference  rangeReference
	// offsetWidth and groupsStart are those of the record.
	offsetWidth, groupsStart uint64
	// The first key of the range belongs in one of groupCount groups from the skip table entry at position.
	position, groupCount uint64
}

type candidateBatch struct {
	elements [candidateCapacity]candidate
	length   int
}

func (s *Searcher) addCandidate(lookup *recordLookup, reference rangeReference) {
	if s.candidates.length == candidateCapacity {
		s.flushCandidates()
	}
	added := &s.candidates.elements[s.candidates.length]
	added.queryIndex, added.reference, added.offsetWidth, added.groupsStart = lookup.queryIndex, reference, lookup.OffsetWidth, lookup.GroupsStart
	// Each group has at least one key, so the busiest keys need no search even in the longest table.
	added.position, added.groupCount = lookup.TableStart, min(lookup.GroupCount, reference.getFirstKeyID()+1)
	s.candidates.length++
}

// findGroups bisects the skip tables in lockstep until each candidate has one group. No branch depends on a table.
func (b *candidateBatch) findGroups(target *segment.Segment) {
	var pendingIndexes [candidateCapacity]uint8
	pendingCount := uint64(0)
	for i := range b.elements[:b.length] {
		pendingIndexes[uint8(pendingCount)] = uint8(i)
		pendingCount -= segment.MaskIfLess(1, b.elements[i].groupCount)
	}
	for data, keyWidth := target.Data, target.KeyWidth; pendingCount > 0; {
		indexes := pendingIndexes[:pendingCount]
		pendingCount = 0
		for _, i := range indexes {
			pending := &b.elements[i]
			half := pending.groupCount / 2
			distance := half * (keyWidth + pending.offsetWidth)
			isBefore := segment.MaskIfLess(pending.reference.getFirstKeyID(), segment.TruncateBits(data.LoadBits(pending.position+distance), keyWidth))
			pending.position, pending.groupCount = pending.position+distance&^isBefore, pending.groupCount-half
			pendingIndexes[uint8(pendingCount)] = i
			pendingCount -= segment.MaskIfLess(1, pending.groupCount)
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
		s.scanSkipTable(&batch.elements[i])
	}
	s.openSelections(selectionCount)
	batch.length = 0
}

// scanSkipTable adds a selection for each group that may have a key of found.
func (s *Searcher) scanSkipTable(found *candidate) {
	queryIndex, position, offsetWidth, groupsStart := found.queryIndex, found.position, found.offsetWidth, found.groupsStart
	keys := s.getQueryPlan(queryIndex).getRange(found.reference)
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
