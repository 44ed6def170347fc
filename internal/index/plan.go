package index

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

// A segment caches at most planCacheSets × planCacheWays plans.
const (
	planCacheSets = 1024
	planCacheWays = 4
)

const (
	keySetBits = 8192
	// minRangeKeys is the number of close keys from which one search of a skip table is cheaper than a probe of the key
	// filter for each.
	minRangeKeys = 16
)

// queryPlan is a filter resolved against the key table of one segment. It is immutable.
type queryPlan struct {
	filterHash common.Hash
	// keyIDs are the keys that a filter with slots selects, in ascending order. Each is in ranges or in singleKeys.
	keyIDs             []uint64
	ranges, singleKeys []keyRange
	// probes has an element for each of singleKeys.
	probes []filterProbe
	// selections are the lists that a filter without slots selects.
	selections []selection
	// keySet has a bit for the low bits of each of keyIDs.
	keySet [keySetBits / 64]uint64
}

// filterProbe holds the results of hashKey.
type filterProbe struct{ hash, mask uint64 }

// newQueryPlan takes ownership of keyIDs.
func newQueryPlan(keyIDs []uint64) *queryPlan {
	slices.Sort(keyIDs)
	plan := &queryPlan{keyIDs: keyIDs}
	for _, keyID := range keyIDs {
		plan.keySet[keyID%keySetBits/64] |= 1 << (keyID % 64)
	}
	for len(keyIDs) > 0 {
		keys, length := newKeyRange(keyIDs)
		if length >= minRangeKeys {
			plan.ranges = append(plan.ranges, keys)
		} else {
			keys, length = newKeyRange(keyIDs[:1])
			hash, mask := hashKey(keys.first)
			plan.singleKeys, plan.probes = append(plan.singleKeys, keys), append(plan.probes, filterProbe{hash, mask})
		}
		keyIDs = keyIDs[length:]
	}
	return plan
}

func (p *queryPlan) mayHaveKey(keyID uint64) bool {
	return p.keySet[keyID%keySetBits/64]>>(keyID%64)&1 != 0
}

func (p *queryPlan) hasKey(keyID uint64) bool {
	_, isFound := slices.BinarySearch(p.keyIDs, keyID)
	return isFound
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
			if [keyPrefixSize]byte(key[:]) != [keyPrefixSize]byte(prefixes[i][:]) {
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
