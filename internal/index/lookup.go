package index

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// Sizes in bits of prefetches.
const (
	// prefetchedRecordSize covers the entries of a record with one group, or a small key filter.
	prefetchedRecordSize = cacheLineBits
	// prefetchedTableSize, for each candidate, is the size up to which a skip table is prefetched whole.
	prefetchedTableSize = 4 * cacheLineBits
)

// recordLookup is the search for the keys of plan in the record of owner.
type recordLookup struct {
	record
	queryIndex int
	owner      hashedAddress
	plan       *queryPlan
	table      partition
	offset     uint64
}

func (s *searcher) addLookup(queryIndex int, owner *common.Address, plan *queryPlan) {
	s.lookups = slices.Grow(s.lookups, 1)[:len(s.lookups)+1]
	lookup := &s.lookups[len(s.lookups)-1]
	lookup.queryIndex, lookup.owner, lookup.plan = queryIndex, newHashedAddress(owner), plan
	s.prefetches.add(s.locatePartitionEntry(lookup.owner.hash) * 8)
}

// runLookups appends to s.lists every list that the lookups find. Each step prefetches what the next one reads.
func (s *searcher) runLookups() {
	for _, runStep := range [...]func(*searcher){
		(*searcher).readPartitions, (*searcher).findRecords, (*searcher).openRecords, (*searcher).findLists,
	} {
		if s.prefetches.flush(s.segment); s.err == nil {
			runStep(s)
		}
	}
}

func (s *searcher) readPartitions() {
	for i := range s.lookups {
		lookup := &s.lookups[i]
		lookup.table = s.readPartition(lookup.owner.hash)
		homeSlot := selectHomeSlot(lookup.owner.hash, s.partitionBits, lookup.table.homeSlotCount)
		s.prefetches.addRange((lookup.table.offset+homeSlot*slotSize)*8, nearSlotCount*slotSize*8-1)
	}
}

// findRecords drops the lookups whose owner has no record.
func (s *searcher) findRecords() {
	foundCount := 0
	for i := range s.lookups {
		lookup := &s.lookups[i]
		if offset, ok := s.findRecord(lookup.table, lookup.owner); ok {
			s.prefetches.addRange(offset*8, prefetchedRecordSize)
			found := &s.lookups[foundCount]
			found.queryIndex, found.plan, found.offset = lookup.queryIndex, lookup.plan, offset
			foundCount++
		}
	}
	s.lookups = s.lookups[:foundCount]
}

func (s *searcher) openRecords() {
	for i := range s.lookups {
		lookup := &s.lookups[i]
		if lookup.open(&s.segmentReader, lookup.offset); s.err == nil && lookup.filterWordCount > 0 {
			s.prefetchFilter(lookup)
		}
	}
}

// prefetchFilter prefetches the whole key filter or the word of each key, whichever is fewer cache lines.
func (s *searcher) prefetchFilter(lookup *recordLookup) {
	switch hashes := lookup.plan.keyHashes; {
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
		lookup := &s.lookups[i]
		if lookup.filterWordCount == 0 {
			s.reserveCandidates()
			s.candidates.scanOnlyGroup(&s.segmentReader, lookup)
			continue
		}
		for firstKey, keyCount := 0, len(lookup.plan.keyIDs); firstKey < keyCount; firstKey += maxProbedKeys {
			s.reserveCandidates()
			previousLength := s.candidates.length
			s.candidates.probeFilter(s.segment, lookup, firstKey, min(firstKey+maxProbedKeys, keyCount))
			tableSize := lookup.groupsStart - lookup.tableStart
			if tableSize <= uint64(s.candidates.length-previousLength)*prefetchedTableSize {
				s.prefetches.addRange(lookup.tableStart, tableSize)
			}
		}
	}
	s.flushCandidates()
}

// reserveCandidates makes room for maxProbedKeys more candidates.
func (s *searcher) reserveCandidates() {
	if s.candidates.length >= maxProbedKeys {
		s.flushCandidates()
	}
}
