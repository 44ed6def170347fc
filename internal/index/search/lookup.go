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
	prefetchedTableSize = 8 * cacheLineSize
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
			s.prefetchFilter(lookup, s.getQueryPlan(lookup.queryIndex).keyProbes)
		}
	}
	s.prefetches.prefetchLines(&s.Reader, 1)
}

// prefetchFilter prefetches the whole key filter or the word of each key, whichever is fewer cache lines.
func (s *Searcher) prefetchFilter(lookup *recordLookup, probes []keyProbe) {
	switch {
	case len(probes) == 0:
	case 64*lookup.FilterWordCount <= uint64(len(probes))*cacheLineBits:
		s.prefetches.addRange(lookup.FilterStart, 64*lookup.FilterWordCount)
	default:
		for _, probe := range probes {
			s.prefetches.addEnds(lookup.FilterStart+64*segment.SelectFilterWord(probe.hash, lookup.FilterWordCount), 64)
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
			s.addCandidate(lookup, reference)
		}
	}
	s.flushCandidates()
}

// addCandidates adds the ranges of plan of which the record of lookup may have a key.
func (s *Searcher) addCandidates(lookup *recordLookup, plan *queryPlan) {
	addedCount, probes := len(plan.unprobedRanges), plan.keyProbes
	isLarge := 64*lookup.FilterWordCount > segment.PageBits
	if !isLarge && len(probes) > 0 {
		s.TrackBits(lookup.FilterStart, 64*lookup.FilterWordCount)
	}
	filter, shift, wordCount := s.Data[lookup.FilterStart/8:], lookup.FilterStart%8, lookup.FilterWordCount
	for _, probed := range plan.probedRanges {
		for _, probe := range probes[:probed.keyCount] {
			position := 64 * segment.SelectFilterWord(probe.hash, wordCount)
			if isLarge {
				s.TrackBits(lookup.FilterStart+position, 64)
			}
			if probe.mask&^(filter.LoadBits(position)>>shift|filter.LoadBits(position+8)<<(8-shift)) == 0 {
				s.addCandidate(lookup, probed.reference)
				addedCount++
				break
			}
		}
		probes = probes[probed.keyCount:]
	}
	for _, reference := range plan.unprobedRanges {
		s.addCandidate(lookup, reference)
	}
	if tableSize := lookup.GroupsStart - lookup.TableStart; tableSize <= uint64(addedCount)*prefetchedTableSize*8 {
		s.prefetches.addRange(lookup.TableStart, tableSize)
	}
}
