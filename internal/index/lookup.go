package index

import "slices"

// Sizes in bytes of prefetches.
const (
	// prefetchedRecordSize covers a small key filter.
	prefetchedRecordSize = 2 * cacheLineSize
	// prefetchedGroupSize covers the header and the tags of a sparse group.
	prefetchedGroupSize = 3 * cacheLineSize
	// prefetchedTableSize, for each candidate, is the size up to which a skip table is prefetched whole.
	prefetchedTableSize = 4 * cacheLineSize
)

// recordLookup is the search for the keys of a query in the record of its owner.
type recordLookup struct {
	record
	queryIndex int
	table      partition
	homeSlot   uint64
	// offset is the byte offset of the record.
	offset uint64
}

func (s *searcher) addLookup(queryIndex int) {
	s.lookups = slices.Grow(s.lookups, 1)[:len(s.lookups)+1]
	s.lookups[len(s.lookups)-1].queryIndex = queryIndex
}

func (s *searcher) getQueryPlan(queryIndex int) *queryPlan {
	return s.plans[s.queries[queryIndex].filterIndex]
}

// runLookups appends to s.selections every group that the lookups find. Each step prefetches what the next one reads.
func (s *searcher) runLookups() {
	for _, runStep := range [...]func(*searcher){
		(*searcher).findHomeSlots, (*searcher).findRecords, (*searcher).openRecords, (*searcher).findSelections,
	} {
		if len(s.lookups) > 0 && s.err == nil {
			runStep(s)
		}
	}
}

func (s *searcher) findHomeSlots() {
	for i := range s.lookups {
		partitionIndex := selectPartition(s.queries[s.lookups[i].queryIndex].ownerHash, s.partitionBits)
		s.prefetches.add((s.PartitionsOffset + partitionIndex*partitionEntrySize) * 8)
	}
	s.prefetches.flush(s.segment, 1)
	for i := 0; i < len(s.lookups) && s.err == nil; i++ {
		lookup := &s.lookups[i]
		hash := s.queries[lookup.queryIndex].ownerHash
		table := s.readPartition(selectPartition(hash, s.partitionBits))
		lookup.table, lookup.homeSlot = table, min(selectHomeSlot(hash, s.partitionBits, table.homeSlotCount), table.slotCount)
		s.prefetches.add((table.offset + lookup.homeSlot*slotSize) * 8)
	}
	s.prefetches.flush(s.segment, nearSlotCount*slotSize)
}

// findRecords drops the lookups whose owner has no record.
func (s *searcher) findRecords() {
	foundCount := 0
	for i := range s.lookups {
		lookup := &s.lookups[i]
		target := &s.queries[lookup.queryIndex]
		if offset, ok := s.findRecord(lookup.table, lookup.homeSlot, hashedAddress{target.ownerHash, &target.owner}); ok {
			s.prefetches.add(offset * 8)
			s.lookups[foundCount].queryIndex, s.lookups[foundCount].offset = lookup.queryIndex, offset
			foundCount++
		}
	}
	s.lookups = s.lookups[:foundCount]
	s.prefetches.flush(s.segment, prefetchedRecordSize)
}

func (s *searcher) openRecords() {
	for i := range s.lookups {
		lookup := &s.lookups[i]
		if lookup.open(&s.segmentReader, lookup.offset); s.err == nil && lookup.filterWordCount > 0 {
			s.prefetchFilter(lookup, s.getQueryPlan(lookup.queryIndex).keyHashes)
		}
	}
	s.prefetches.flush(s.segment, 1)
}

// prefetchFilter prefetches the whole key filter or the word of each key, whichever is fewer cache lines.
func (s *searcher) prefetchFilter(lookup *recordLookup, hashes []uint64) {
	switch {
	case len(hashes) == 0:
	case 64*lookup.filterWordCount <= uint64(len(hashes))*cacheLineBits:
		s.prefetches.addRange(lookup.filterStart, 64*lookup.filterWordCount)
	default:
		for _, hash := range hashes {
			s.prefetches.addRange(lookup.filterStart+64*selectFilterWord(hash, lookup.filterWordCount), 64)
		}
	}
}

func (s *searcher) findSelections() {
	for i := range s.lookups {
		lookup := &s.lookups[i]
		plan := s.getQueryPlan(lookup.queryIndex)
		if lookup.filterWordCount > 0 {
			s.addCandidates(lookup, plan)
			continue
		}
		onlyKeyID, _ := s.readTableEntry(lookup.tableStart, 0)
		if reference, ok := plan.findRange(onlyKeyID); ok {
			s.reserveCandidates()
			s.candidates.add(lookup, reference)
		}
	}
	s.flushCandidates()
}

// addCandidates adds the ranges of plan of which the record of lookup may have a key.
func (s *searcher) addCandidates(lookup *recordLookup, plan *queryPlan) {
	var addedCount int
	for firstKey, endKey := 0, 0; firstKey < len(plan.probedRanges); firstKey = endKey {
		// All keys of a range go into one batch, which drops the repetitions of a candidate.
		endKey = min(firstKey+maxProbedKeys, len(plan.probedRanges))
		for endKey < len(plan.probedRanges) && plan.probedRanges[endKey] == plan.probedRanges[endKey-1] {
			endKey--
		}
		s.reserveCandidates()
		addedCount -= s.candidates.length
		s.candidates.probeFilter(&s.segmentReader, lookup, plan, firstKey, endKey)
		addedCount += s.candidates.length
	}
	for _, reference := range plan.unprobedRanges {
		s.reserveCandidates()
		s.candidates.add(lookup, reference)
		addedCount++
	}
	if tableSize := lookup.groupsStart - lookup.tableStart; tableSize <= uint64(addedCount)*prefetchedTableSize*8 {
		s.prefetches.addRange(lookup.tableStart, tableSize)
	}
}

// reserveCandidates makes room for maxProbedKeys more candidates.
func (s *searcher) reserveCandidates() {
	if s.candidates.length >= maxProbedKeys {
		s.flushCandidates()
	}
}
