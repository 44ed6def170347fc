package search

import (
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// planCacheBytes bounds the plans that a process keeps for one segment.
const planCacheBytes = 32 << 20

// maxProbedRangeKeys is the most keys of a range for which probes of the key filter are cheaper than one search of a
// skip table.
const maxProbedRangeKeys = 16

// rangeReference is the first key id of a range of a plan, with the index of the range in the upper 32 bits.
type rangeReference uint64

func (r rangeReference) getFirstKeyID() uint64 { return uint64(uint32(r)) }

// queryPlan is a filter resolved against the key table of one segment. It is immutable, except for owners.
type queryPlan struct {
	// ranges has the keys that a filter with slots selects, in ascending order.
	ranges []keyRange
	// unprobedRanges are searched in every record.
	unprobedRanges []rangeReference
	// probedRanges are searched only in a record whose key filter passes one of their keys. keyProbes has those keys, range by range.
	probedRanges []probedRange
	keyProbes    []keyProbe
	// selections are the postings that a filter without slots selects.
	selections []selection
	owners     ownerScan
}

// keyProbe is the result of segment.HashKey.
type keyProbe struct{ hash, mask uint64 }

type probedRange struct {
	reference rangeReference
	keyCount  int
}

// newQueryPlan sorts keyIDs.
func newQueryPlan(keyIDs []uint64) *queryPlan {
	slices.Sort(keyIDs)
	plan := new(queryPlan)
	for len(keyIDs) > 0 {
		keys, length := newKeyRange(keyIDs)
		plan.addRange(keys, keyIDs[:length])
		keyIDs = keyIDs[length:]
	}
	return plan
}

func (p *queryPlan) addRange(keys keyRange, keyIDs []uint64) {
	p.ranges = append(p.ranges, keys)
	reference := p.getReference(len(p.ranges) - 1)
	if len(keyIDs) > maxProbedRangeKeys {
		p.unprobedRanges = append(p.unprobedRanges, reference)
		return
	}
	p.probedRanges = append(p.probedRanges, probedRange{reference, len(keyIDs)})
	for _, keyID := range keyIDs {
		hash, mask := segment.HashKey(keyID)
		p.keyProbes = append(p.keyProbes, keyProbe{hash, mask})
	}
}

func (p *queryPlan) getReference(rangeIndex int) rangeReference {
	return rangeReference(uint64(rangeIndex)<<32 | p.ranges[rangeIndex].first)
}

func (p *queryPlan) getRange(reference rangeReference) *keyRange { return &p.ranges[reference>>32] }

// findRange returns the range that has KeyID, if there is one.
func (p *queryPlan) findRange(keyID uint64) (reference rangeReference, ok bool) {
	rangeIndex := sort.Search(len(p.ranges), func(i int) bool { return p.ranges[i].last >= keyID })
	if rangeIndex == len(p.ranges) || !p.ranges[rangeIndex].hasKey(keyID) {
		return 0, false
	}
	return p.getReference(rangeIndex), true
}

// estimateSize returns about the bytes that the plan takes in a cache.
func (p *queryPlan) estimateSize() int {
	size := 256 + 128*len(p.selections) + 32*len(p.keyProbes)
	for i := range p.ranges {
		size += 64 + 8*len(p.ranges[i].bitmap)
	}
	return size
}

// getPlan caches a plan only once the pages that it was compiled from are verified. Later damage does not change it.
func (t *Target) getPlan(filter *claim.Filter) (*queryPlan, error) {
	if plan, isCached := t.planCache.Get(filter.Hash()); isCached {
		return plan, nil
	}
	search := TakeSearcher(0)
	defer search.Release()
	search.beginSegment(t.Segment)
	var keyIDs []uint64
	var keyIDsByOwner map[common.Address][]uint64
	if err := search.readSegment(t.Segment, func() { keyIDs, keyIDsByOwner = search.findKeyIDs(filter) }); err != nil {
		return nil, err
	}
	plan := newQueryPlan(keyIDs)
	for owner, ownerKeyIDs := range keyIDsByOwner {
		err := search.readSegment(t.Segment, func() {
			plan.selections = append(plan.selections, search.selectInRecord(t.Segment, owner, newQueryPlan(ownerKeyIDs))...)
		})
		if err != nil {
			return nil, err
		}
	}
	t.planCache.Add(filter.Hash(), plan, plan.estimateSize())
	return plan, nil
}

// findKeyIDs returns the ids of the keys that filter selects: in keyIDs if it has slots, and otherwise by record.
func (s *Searcher) findKeyIDs(filter *claim.Filter) (keyIDs []uint64, keyIDsByOwner map[common.Address][]uint64) {
	keyIDsByOwner = make(map[common.Address][]uint64)
	for _, group := range filter.Groups() {
		prefix := segment.NewListKey(&group.Topic0, &group.Contract)
		keyIndex := s.SearchTable(s.KeyCount, func(i uint64) bool { return s.ReadKeyEntry(i).GetKey().Compare(&prefix) >= 0 })
		for ; keyIndex < s.KeyCount; keyIndex++ {
			entry := s.ReadKeyEntry(keyIndex)
			key := entry.GetKey()
			if !key.HasPrefix(&prefix) {
				break
			}
			switch {
			case key.GetSlots()&group.Slots == 0:
			case filter.HasSlots():
				keyIDs = append(keyIDs, uint64(entry.GetKeyID()))
			default:
				owner := key.DeriveOwner()
				keyIDsByOwner[owner] = append(keyIDsByOwner[owner], uint64(entry.GetKeyID()))
			}
		}
	}
	return keyIDs, keyIDsByOwner
}
