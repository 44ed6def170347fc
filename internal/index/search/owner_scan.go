package search

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

const (
	// slotsPerLookup are scanned in about the time of one lookup, because the scan reads neighboring records.
	slotsPerLookup = 4
	// One call of scanOwners scans up to maxScanStepCount stages of slots.
	maxScanStepCount = 2 * slotsPerLookup
	// A scan ends without a filter once more than 1 in minOwnerSelectivity of at least minSampledSlots has had a key of the plan.
	minOwnerSelectivity = 8
	minSampledSlots     = 4096
	// maxScannedOwners keeps a filter below a quarter of planCacheBytes.
	maxScannedOwners = planCacheBytes / 4 / 8 * ownersPerFilterWord
)

// ownerScan finds the owners that have any key of a plan in a large segment. Most claims are empty, and a filter of those
// owners shows that without reading the segment.
//
// The scan visits every record, which pays only for a plan that is used about as often as the segment has records. So each lookup
// that finds no event pays for slotsPerLookup slots, and the stage that completes a payment scans the next ones. The scan thus
// about doubles the cost of those lookups, delays a stage by about its own time, and needs no goroutine that could outlive the mapping.
// Target.RunPreloadStep pays for one plan in advance. The scan verifies every page that it reads, so later damage does not change the filter.
type ownerScan struct {
	// filter is set at the end of a successful scan.
	filter  atomic.Pointer[ownerFilter]
	isEnded atomic.Bool
	// creditCount is the number of slots that are paid for, but not scanned.
	creditCount atomic.Int64

	// mutex guards the fields below. No stage waits for it.
	mutex                                   sync.Mutex
	partitionIndex, slotIndex, scannedCount uint64
	hashes                                  []uint64
}

// probeOwner returns 1 if the owner with hash may have a key of the plan, and otherwise 0.
func (o *ownerScan) probeOwner(hash uint64) uint64 {
	if filter := o.filter.Load(); filter != nil {
		return matchOwner(hash, filter.loadWord(hash))
	}
	return 1
}

// advanceOwnerScans pays for the stage's lookups that found no event in target.
func (s *Searcher) advanceOwnerScans(target *Target) {
	if !target.isLarge {
		return
	}
	var emptyCounts [maxStageScopes]int64
	for remaining := s.searchedQueries; remaining != 0; remaining &= remaining - 1 {
		if queryIndex := bits.TrailingZeros64(remaining); s.counts[queryIndex] == 0 {
			emptyCounts[s.queries[queryIndex].filterIndex]++
		}
	}
	for i, plan := range s.plans {
		if emptyCounts[i] > 0 && !plan.owners.isEnded.Load() && plan.owners.creditCount.Add(slotsPerLookup*emptyCounts[i]) >= maxStageScopes {
			target.scanOwners(s.filters[i].Hash(), plan)
		}
	}
}

// scanOwners scans the slots that are paid for, up to a few stages' worth. Damage ends the scan, and fails no query.
func (t *Target) scanOwners(filterHash common.Hash, plan *queryPlan) {
	scan := &plan.owners
	if !scan.mutex.TryLock() {
		return
	}
	defer scan.mutex.Unlock()
	search := TakeSearcher(0)
	defer search.Release()
	for step := 0; step < maxScanStepCount && !scan.isEnded.Load() && scan.creditCount.Load() >= maxStageScopes; step++ {
		scan.creditCount.Add(-maxStageScopes)
		err := search.readSegment(t.Segment, func() { search.scanSlots(t.Segment, plan) })
		ownerCount := uint64(len(scan.hashes))
		isUseless := err != nil || ownerCount > maxScannedOwners || ownerCount*minOwnerSelectivity > max(scan.scannedCount, minSampledSlots)
		if !isUseless && scan.partitionIndex < 1<<t.PartitionBits {
			continue
		}
		if !isUseless {
			filter := newOwnerFilter(scan.hashes)
			scan.filter.Store(&filter)
			t.planCache.Add(filterHash, plan, plan.estimateSize()+8*len(filter))
		}
		scan.hashes = nil
		scan.isEnded.Store(true)
	}
}

// scanSlots adds to the scan of plan each owner of the next slots that may have one of its keys.
func (s *Searcher) scanSlots(target *segment.Segment, plan *queryPlan) {
	s.beginSegment(target)
	s.plans = append(s.plans, plan)
	scan := &plan.owners
	table := s.ReadPartition(scan.partitionIndex)
	for endIndex := min(scan.slotIndex+maxStageScopes, table.SlotCount); scan.slotIndex < endIndex; scan.slotIndex++ {
		if slot := s.ReadSlot(table, scan.slotIndex); !slot.IsEmpty() {
			queryIndex := len(s.lookups)
			s.queries[queryIndex] = query{owner: *slot.GetAddress()}
			s.addLookup(queryIndex)
			s.lookups[queryIndex].offset = table.LocateRecord(slot)
			s.prefetches.addPosition(s.lookups[queryIndex].offset * 8)
		}
		scan.scannedCount++
	}
	if scan.slotIndex == table.SlotCount {
		scan.partitionIndex, scan.slotIndex = scan.partitionIndex+1, 0
	}
	s.prefetches.prefetchLines(&s.Reader, prefetchedRecordSize)
	s.runSteps((*Searcher).openRecords, (*Searcher).findSelections)
	var selectedQueries uint64
	for i := range s.selections {
		selectedQueries |= 1 << s.selections[i].queryIndex
	}
	for ; selectedQueries != 0; selectedQueries &= selectedQueries - 1 {
		scan.hashes = append(scan.hashes, segment.HashAddress(&s.queries[bits.TrailingZeros64(selectedQueries)].owner))
	}
}
