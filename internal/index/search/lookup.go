package search

import (
	"slices"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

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
	segment.Record
	queryIndex int
	table      segment.Partition
	homeSlot   uint64
	// offset is the byte offset of the record.
	offset uint64
}

func (s *Searcher) addLookup(queryIndex int) {
	s.lookups = slices.Grow(s.lookups, 1)[:len(s.lookups)+1]
	s.lookups[len(s.lookups)-1].queryIndex = queryIndex
}

func (s *Searcher) getQueryPlan(queryIndex int) *queryPlan {
	return s.plans[s.queries[queryIndex].filterIndex]
}

// runLookups appends to s.selections every group that the lookups find. Each step prefetches what the next one reads.
func (s *Searcher) runLookups() {
	s.runSteps((*Searcher).findHomeSlots, (*Searcher).findRecords, (*Searcher).openRecords, (*Searcher).findSelections)
}

func (s *Searcher) runSteps(steps ...func(*Searcher)) {
	for _, runStep := range steps {
		if len(s.lookups) > 0 && s.Err == nil {
			runStep(s)
		}
	}
}

func (s *Searcher) findHomeSlots() {
	for i := range s.lookups {
		partitionIndex := segment.SelectPartition(s.queries[s.lookups[i].queryIndex].ownerHash, s.PartitionBits)
		s.prefetches.addPosition((s.PartitionsOffset + partitionIndex*segment.PartitionEntrySize) * 8)
	}
	s.prefetches.prefetchLines(&s.Reader, 1)
	for i := 0; i < len(s.lookups) && s.Err == nil; i++ {
		lookup := &s.lookups[i]
		hash := s.queries[lookup.queryIndex].ownerHash
		table := s.ReadPartition(segment.SelectPartition(hash, s.PartitionBits))
		lookup.table, lookup.homeSlot = table, min(segment.SelectHomeSlot(hash, s.PartitionBits, table.HomeSlotCount), table.SlotCount)
		s.prefetches.addPosition((table.Offset + lookup.homeSlot*segment.SlotSize) * 8)
	}
	s.prefetches.prefetchLines(&s.Reader, segment.NearSlotCount*segment.SlotSize)
}

// findRecords drops the lookups whose owner has no record.
func (s *Searcher) findRecords() {
	foundCount := 0
	for i := range s.lookups {
		lookup := &s.lookups[i]
		target := &s.queries[lookup.queryIndex]
		if offset, ok := s.FindRecord(lookup.table, lookup.homeSlot, segment.HashedAddress{Hash: target.ownerHash, Address: &target.owner}); ok {
			s.prefetches.addPosition(offset * 8)
			s.lookups[foundCount].queryIndex, s.lookups[foundCount].offset = lookup.queryIndex, offset
			foundCount++
		}
	}
	s.lookups = s.lookups[:foundCount]
	s.prefetches.prefetchLines(&s.Reader, prefetchedRecordSize)
}

func (s *Searcher) openRecords() {
	for i := range s.lookups {
		lookup := &s.lookups[i]
		if lookup.Open(&s.Reader, lookup.offset); s.Err == nil && lookup.FilterWordCount > 0 {
			s.prefetchFilter(lookup, s.getQueryPlan(lookup.queryIndex).keyHashes)
		}
	}
	s.prefetches.prefetchLines(&s.Reader, 1)
}

// prefetchFilter prefetches the whole key filter or the word of each key, whichever is fewer cache lines.
func (s *Searcher) prefetchFilter(lookup *recordLookup, hashes []uint64) {
	switch {
	case len(hashes) == 0:
	case 64*lookup.FilterWordCount <= uint64(len(hashes))*cacheLineBits:
		s.prefetches.addRange(lookup.FilterStart, 64*lookup.FilterWordCount)
	default:
		for _, hash := range hashes {
			s.prefetches.addRange(lookup.FilterStart+64*segment.SelectFilterWord(hash, lookup.FilterWordCount), 64)
		}
	}
}

func (s *Searcher) findSelections() {
	for i := range s.lookups {
		lookup := &s.lookups[i]
		plan := s.getQueryPlan(lookup.queryIndex)
		if lookup.FilterWordCount > 0 {
			s.addCandidates(lookup, plan)
			continue
		}
		onlyKeyID, _ := s.ReadTableEntry(lookup.TableStart, 0)
		if reference, ok := plan.findRange(onlyKeyID); ok {
			s.reserveCandidates()
			s.candidates.addCandidate(lookup, reference)
		}
	}
	s.flushCandidates()
}

// addCandidates adds the ranges of plan of which the record of lookup may have a key.
func (s *Searcher) addCandidates(lookup *recordLookup, plan *queryPlan) {
	var addedCount int
	for firstKey, endKey := 0, 0; firstKey < len(plan.probedRanges); firstKey = endKey {
		// All keys of a range go into one batch, which drops the repetitions of a candidate.
		endKey = min(firstKey+maxProbedKeys, len(plan.probedRanges))
		for endKey < len(plan.probedRanges) && plan.probedRanges[endKey] == plan.probedRanges[endKey-1] {
			endKey--
		}
		s.reserveCandidates()
		addedCount -= s.candidates.length
		s.candidates.probeFilter(&s.Reader, lookup, plan, firstKey, endKey)
		addedCount += s.candidates.length
	}
	for _, reference := range plan.unprobedRanges {
		s.reserveCandidates()
		s.candidates.addCandidate(lookup, reference)
		addedCount++
	}
	if tableSize := lookup.GroupsStart - lookup.TableStart; tableSize <= uint64(addedCount)*prefetchedTableSize*8 {
		s.prefetches.addRange(lookup.TableStart, tableSize)
	}
}

// reserveCandidates makes room for maxProbedKeys more candidates.
func (s *Searcher) reserveCandidates() {
	if s.candidates.length >= maxProbedKeys {
		s.flushCandidates()
	}
}
