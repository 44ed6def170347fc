package index

import "slices"

// Sizes in bytes of prefetches.
const (
	// prefetchedRecordSize covers the entries of a record with one group, or a small key filter.
	prefetchedRecordSize = 2 * cacheLineSize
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

func (s *searcher) getLookupPlan(lookup *recordLookup) *queryPlan {
	return s.plans[s.queries[lookup.queryIndex].filterIndex]
}

// runLookups appends to s.lists every list that the lookups find. Each step prefetches what the next one reads.
func (s *searcher) runLookups() {
	for _, runStep := range [...]func(*searcher){
		(*searcher).findHomeSlots, (*searcher).findRecords, (*searcher).openRecords, (*searcher).findLists,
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
	partitions := s.readPartitionTable()
	for i := 0; i < len(s.lookups) && s.err == nil; i++ {
		lookup := &s.lookups[i]
		hash := s.queries[lookup.queryIndex].ownerHash
		table := partitions.getEntry(selectPartition(hash, s.partitionBits))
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
			plan := s.getLookupPlan(lookup)
			s.prefetchFilter(lookup, plan.keyHashes[:plan.countSampledKeys()])
		}
	}
	s.prefetches.flush(s.segment, 1)
}

// prefetchFilter prefetches the whole key filter or the word of each key, whichever is fewer cache lines.
func (s *searcher) prefetchFilter(lookup *recordLookup, hashes []uint64) {
	switch {
	case 64*lookup.filterWordCount <= uint64(len(hashes))*cacheLineBits:
		s.prefetches.addRange(lookup.filterStart, 64*lookup.filterWordCount)
	case hasVectors:
		prefetchFilterVector(&s.data[lookup.filterStart/8], lookup.filterWordCount, hashes)
	default:
		for _, hash := range hashes {
			s.prefetches.addRange(lookup.filterStart+64*selectFilterWord(hash, lookup.filterWordCount), 64)
		}
	}
}

func (s *searcher) findLists() {
	for i := range s.lookups {
		if lookup := &s.lookups[i]; lookup.filterWordCount > 0 {
			s.filterKeys(lookup, s.getLookupPlan(lookup))
		} else {
			s.reserveCandidates()
			s.candidates.scanOnlyGroup(&s.segmentReader, lookup, s.getLookupPlan(lookup))
		}
	}
	s.flushCandidates()
}

// filterKeys adds the keys of plan that the record of lookup may have. If most of a sample passes the key filter, the
// other keys bypass it, which saves a cache miss for each.
func (s *searcher) filterKeys(lookup *recordLookup, plan *queryPlan) {
	sampleLength := plan.countSampledKeys()
	useFilter := s.addCandidates(lookup, 0, sampleLength, true) <= sampleLength*3/4
	if useFilter && sampleLength < len(plan.keyIDs) {
		s.prefetchFilter(lookup, plan.keyHashes[sampleLength:])
		s.prefetches.flush(s.segment, 1)
	}
	for firstKey := sampleLength; firstKey < len(plan.keyIDs); firstKey += maxProbedKeys {
		s.addCandidates(lookup, firstKey, min(firstKey+maxProbedKeys, len(plan.keyIDs)), useFilter)
	}
}

// addCandidates adds the keys [firstKey, endKey) of the plan of lookup, or with useFilter those that pass the record's
// key filter, and returns their number.
func (s *searcher) addCandidates(lookup *recordLookup, firstKey, endKey int, useFilter bool) int {
	s.reserveCandidates()
	plan, previousLength := s.getLookupPlan(lookup), s.candidates.length
	if useFilter {
		s.candidates.probeFilter(s.segment, lookup, plan, firstKey, endKey)
	} else {
		for _, keyID := range plan.keyIDs[firstKey:endKey] {
			s.candidates.add(lookup, keyID)
		}
	}
	addedCount := s.candidates.length - previousLength
	if tableSize := lookup.groupsStart - lookup.tableStart; tableSize <= uint64(addedCount)*prefetchedTableSize*8 {
		s.prefetches.addRange(lookup.tableStart, tableSize)
	}
	return addedCount
}

// countSampledKeys returns the number of keys that filterKeys probes first. A short plan is probed at once.
func (p *queryPlan) countSampledKeys() int {
	if len(p.keyIDs) < maxProbedKeys/2 {
		return len(p.keyIDs)
	}
	return 2 * laneCount
}

// reserveCandidates makes room for maxProbedKeys more candidates.
func (s *searcher) reserveCandidates() {
	if s.candidates.length >= maxProbedKeys {
		s.flushCandidates()
	}
}
