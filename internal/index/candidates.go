package index

import "math"

const (
	laneCount = 8
	// maxProbedKeys is the most candidates that one step adds to a batch.
	maxProbedKeys = 256
	// candidateCapacity includes room for a vector store at the last candidate.
	candidateCapacity = 2*maxProbedKeys + laneCount
	// unresolved marks a result that a vector function leaves to the scalar code.
	unresolved = math.MaxUint64
)

// candidateBatch holds keys that a record may have, as arrays for vector loads. The skip tables of their records are
// verified.
type candidateBatch struct {
	queryIndexes [candidateCapacity]int
	keyIDs       [candidateCapacity]uint64
	// offsetWidths and groupsStarts are those of the records.
	offsetWidths, groupsStarts [candidateCapacity]uint64
	// A key is in one of groupCounts groups from the skip table entry at positions. entryCounts is the number of the
	// record's lists from the first of those groups on. findGroups moves positions to the group, and sets firstKeyIDs.
	positions, groupCounts, entryCounts, firstKeyIDs [candidateCapacity]uint64
	// listStarts and listCounts are the results of findListsVector. An absent key has the count 0.
	listStarts, listCounts [candidateCapacity]uint64
	length                 int
}

func (b *candidateBatch) add(lookup *recordLookup, keyID uint64) {
	i := b.length
	b.queryIndexes[i], b.keyIDs[i] = lookup.queryIndex, keyID
	b.offsetWidths[i], b.groupsStarts[i] = lookup.offsetWidth, lookup.groupsStart
	b.positions[i], b.groupCounts[i], b.entryCounts[i] = lookup.tableStart, lookup.groupCount, lookup.listCount
	b.length++
}

// probeFilter adds those of the keys [firstKey, endKey) of plan that pass the key filter of lookup.
func (b *candidateBatch) probeFilter(target *segment, lookup *recordLookup, plan *queryPlan, firstKey, endKey int) {
	if hasVectors {
		probeFilterVector(b, target, lookup, plan, firstKey, endKey)
		return
	}
	filter, shift := target.data[lookup.filterStart/8:], lookup.filterStart%8
	for i := firstKey; i < endKey; i++ {
		position := 64 * selectFilterWord(plan.keyHashes[i], lookup.filterWordCount)
		if plan.keyMasks[i]&^(filter.loadBits(position)>>shift|filter.loadBits(position+8)<<(8-shift)) == 0 {
			b.add(lookup, plan.keyIDs[i])
		}
	}
}

// scanOnlyGroup adds the keys of plan that the record of lookup has. The record has one group.
func (b *candidateBatch) scanOnlyGroup(reader *segmentReader, lookup *recordLookup, plan *queryPlan) {
	data := reader.data
	keyID, _ := reader.readTableEntry(lookup.tableStart, 0)
	group := reader.openGroup(lookup.groupsStart, lookup.listCount)
	for i := range group.length {
		keyID += group.readKeyGap(data, i)
		if plan.mayHaveKey(keyID+i) && plan.hasKey(keyID+i) {
			b.add(lookup, keyID+i)
		}
	}
}

// findGroups bisects the skip tables in lockstep until each candidate has one group.
func (b *candidateBatch) findGroups(target *segment, prefetches *prefetchQueue) {
	if hasVectors {
		findGroupsVector(b, target)
		return
	}
	for isSearching := true; isSearching; {
		isSearching = false
		for i, groupCount := range b.groupCounts[:b.length] {
			if half := groupCount / 2; half > 0 {
				distance := half * (target.keyWidth + b.offsetWidths[i])
				isBefore := maskIfLess(b.keyIDs[i], truncateBits(target.data.loadBits(b.positions[i]+distance), target.keyWidth))
				b.positions[i] += distance &^ isBefore
				b.entryCounts[i] -= half * groupLength &^ isBefore
				b.groupCounts[i], isSearching = groupCount-half, true
			}
		}
	}
	for i, position := range b.positions[:b.length] {
		firstKeyID, groupOffset := target.readTableEntry(position, b.offsetWidths[i])
		b.firstKeyIDs[i], b.positions[i] = firstKeyID, b.groupsStarts[i]+groupOffset
		prefetches.add(b.positions[i])
	}
	prefetches.flush(target, 2*cacheLineSize)
}

// flushCandidates appends to s.lists the list of each candidate that its record has, and empties the batch.
func (s *searcher) flushCandidates() {
	batch := &s.candidates
	if batch.length == 0 {
		return
	}
	s.prefetches.flush(s.segment, 1)
	batch.findGroups(s.segment, &s.prefetches)
	if hasVectors {
		findListsVector(batch, s.segment)
	}
	for i, count := range batch.listCounts[:batch.length] {
		start := batch.listStarts[i]
		if !hasVectors || count == unresolved {
			start, count = s.openGroup(batch.positions[i], batch.entryCounts[i]).findList(s.segment, batch.firstKeyIDs[i], batch.keyIDs[i])
		}
		if count > 0 {
			s.lists = append(s.lists, selectedList{start, count, batch.queryIndexes[i]})
		}
	}
	batch.length = 0
}
