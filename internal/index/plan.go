package index

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

// A segment caches at most planCacheSets × planCacheWays plans.
const (
	planCacheSets = 1024
	planCacheWays = 4
)

// maxProbedRangeKeys is the most keys of a range for which probes of the key filter are cheaper than one search of a
// skip table.
const maxProbedRangeKeys = 16

// rangeReference is the first key id of a range of a plan, with the index of the range in the upper 32 bits.
type rangeReference uint64

func (r rangeReference) getFirstKeyID() uint64 { return uint64(uint32(r)) }

// queryPlan is a filter resolved against the key table of one segment. It is immutable.
type queryPlan struct {
	filterHash common.Hash
	// ranges has the keys that a filter with slots selects, in ascending order.
	ranges []keyRange
	// unprobedRanges are searched in every record.
	unprobedRanges []rangeReference
	// For each key of the other ranges, probedRanges has its range, and keyHashes and keyMasks its results of hashKey.
	probedRanges        []rangeReference
	keyHashes, keyMasks []uint64
	// selections are the postings that a filter without slots selects.
	selections []selection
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
	for _, keyID := range keyIDs {
		hash, mask := hashKey(keyID)
		p.probedRanges, p.keyHashes, p.keyMasks = append(p.probedRanges, reference), append(p.keyHashes, hash), append(p.keyMasks, mask)
	}
}

func (p *queryPlan) getReference(rangeIndex int) rangeReference {
	return rangeReference(uint64(rangeIndex)<<32 | p.ranges[rangeIndex].first)
}

func (p *queryPlan) getRange(reference rangeReference) *keyRange { return &p.ranges[reference>>32] }

// findRange returns the range that has keyID, if there is one.
func (p *queryPlan) findRange(keyID uint64) (reference rangeReference, ok bool) {
	rangeIndex := sort.Search(len(p.ranges), func(i int) bool { return p.ranges[i].last >= keyID })
	if rangeIndex == len(p.ranges) || !p.ranges[rangeIndex].hasKey(keyID) {
		return 0, false
	}
	return p.getReference(rangeIndex), true
}

// planCache is a lock-free, set-associative cache with random replacement. A hit writes no shared memory, so the
// watchers of one process do not contend.
type planCache [planCacheSets][planCacheWays]atomic.Pointer[queryPlan]

func (r *segmentReader) getPlan(filter *claim.Filter) *queryPlan {
	filterHash := filter.Hash()
	set := &r.planCache[binary.LittleEndian.Uint64(filterHash[:])%planCacheSets]
	way := 0
	for ; way < planCacheWays; way++ {
		plan := set[way].Load()
		if plan == nil {
			break
		}
		if plan.filterHash == filterHash {
			return plan
		}
	}
	if way == planCacheWays {
		way = rand.IntN(planCacheWays)
	}
	plan := r.compilePlan(filter)
	if r.err == nil {
		set[way].Store(plan)
	}
	return plan
}

func (r *segmentReader) compilePlan(filter *claim.Filter) *queryPlan {
	var keyIDs []uint64
	keyIDsByOwner := make(map[common.Address][]uint64)
	groups := filter.Groups()
	prefixes := make([]listKey, len(groups))
	for i := range groups {
		prefixes[i] = newListKey(&groups[i].Topic0, &groups[i].Contract)
	}
	for i, keyIndex := range r.searchKeys(prefixes) {
		for ; keyIndex < r.KeyCount; keyIndex++ {
			entry := r.readKeyEntry(keyIndex)
			key := entry.key()
			if !key.hasPrefix(&prefixes[i]) {
				break
			}
			switch {
			case key.slots()&groups[i].Slots == 0:
			case filter.HasSlots():
				keyIDs = append(keyIDs, uint64(entry.keyID()))
			default:
				owner := key.deriveOwner()
				keyIDsByOwner[owner] = append(keyIDsByOwner[owner], uint64(entry.keyID()))
			}
		}
	}
	plan := newQueryPlan(keyIDs)
	plan.filterHash = filter.Hash()
	search := searcherPool.Get().(*searcher)
	defer searcherPool.Put(search)
	for owner, ownerKeyIDs := range keyIDsByOwner {
		plan.selections = append(plan.selections, search.selectInRecord(r.segment, owner, newQueryPlan(ownerKeyIDs))...)
		r.err = cmp.Or(r.err, search.err)
	}
	return plan
}
