package index

import "slices"

// Sizes in bytes of prefetches.
const (
	// prefetchedRecordSize covers the key gaps of a record with one group, or a small key filter.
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

// runLookups appends to s.selections every list that the lookups find. Each step prefetches what the next one reads.
func (s *searcher) runLookups() {
	for _, runStep := range [...]func(*searcher){
		(*searcher).findHomeSlots, (*searcher).findRecords, (*searcher).openRecords, (*searcher).findCandidates,
		(*searcher).findGroups, (*searcher).matchGroups,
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
			s.prefetchFilter(lookup, s.getLookupPlan(lookup).probes)
		}
	}
	s.prefetches.flush(s.segment, 1)
}

// prefetchFilter prefetches the whole key filter or the word of each key, whichever is fewer cache lines.
func (s *searcher) prefetchFilter(lookup *recordLookup, probes []filterProbe) {
	if 64*lookup.filterWordCount <= uint64(len(probes))*cacheLineBits {
		s.prefetches.addRange(lookup.filterStart, 64*lookup.filterWordCount)
		return
	}
	for _, probe := range probes {
		s.prefetches.addRange(lookup.filterStart+64*selectFilterWord(probe.hash, lookup.filterWordCount), 64)
	}
}

// findCandidates sets s.candidates from the records with several groups, and finishes the lookups of the others.
func (s *searcher) findCandidates() {
	s.candidates = s.candidates[:0]
	for i := range s.lookups {
		if lookup := &s.lookups[i]; lookup.groupCount > 1 {
			s.addCandidates(lookup, s.getLookupPlan(lookup))
		} else {
			s.matchOnlyGroup(lookup, s.getLookupPlan(lookup))
		}
	}
	s.prefetches.flush(s.segment, 1)
}

// addCandidates adds the ranges of plan, and those of its single keys that pass the key filter of lookup.
func (s *searcher) addCandidates(lookup *recordLookup, plan *queryPlan) {
	previousLength := len(s.candidates)
	added := candidate{nil, lookup, lookup.tableStart, lookup.groupCount, s.keyWidth + lookup.offsetWidth}
	filter, shift, wordCount := s.data[lookup.filterStart/8:], lookup.filterStart%8, lookup.filterWordCount
	for i, probe := range plan.probes {
		// A filter word spans nine bytes. The first eight reject nearly every absent key.
		position := 64 * selectFilterWord(probe.hash, wordCount)
		if probe.mask<<shift&^filter.loadBits(position) == 0 && probe.mask>>(8-shift)&^filter.loadBits(position+8) == 0 {
			added.keys = &plan.singleKeys[i]
			s.candidates = append(s.candidates, added)
		}
	}
	for i := range plan.ranges {
		added.keys = &plan.ranges[i]
		s.candidates = append(s.candidates, added)
	}
	if tableSize := lookup.groupsStart - lookup.tableStart; tableSize <= uint64(len(s.candidates)-previousLength)*prefetchedTableSize*8 {
		s.prefetches.addRange(lookup.tableStart, tableSize)
	}
}
