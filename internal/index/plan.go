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

const keySetBits = 8192

// queryPlan is a filter resolved against the key table of one segment. It is immutable.
type queryPlan struct {
	filterHash common.Hash
	// keyIDs are the keys that a filter with slots selects, in ascending order, with their results of hashKey.
	keyIDs, keyHashes, keyMasks []uint64
	// keySet has a bit for the low bits of each of those ids.
	keySet [keySetBits / 64]uint64
	// lists are the lists that a filter without slots selects.
	lists []selectedList
}

// newQueryPlan takes ownership of keyIDs.
func newQueryPlan(keyIDs ...uint64) *queryPlan {
	slices.Sort(keyIDs)
	plan := &queryPlan{keyIDs: keyIDs, keyHashes: make([]uint64, len(keyIDs)), keyMasks: make([]uint64, len(keyIDs))}
	for i, keyID := range keyIDs {
		plan.keyHashes[i], plan.keyMasks[i] = hashKey(keyID)
		plan.keySet[keyID%keySetBits/64] |= 1 << (keyID % 64)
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
	var lists []selectedList
	contracts := searcherPool.Get().(*searcher)
	defer searcherPool.Put(contracts)
	groups := filter.Groups()
	prefixes := make([]listKey, len(groups))
	for i := range groups {
		prefixes[i] = newListKey(&groups[i].Topic0, &groups[i].Contract)
	}
	for i, keyID := range r.searchKeys(prefixes) {
		for ; keyID < r.KeyCount; keyID++ {
			key := r.readKey(keyID)
			if [keyPrefixSize]byte(key[:]) != [keyPrefixSize]byte(prefixes[i][:]) {
				break
			}
			switch {
			case key.slots()&groups[i].Slots == 0:
			case filter.HasSlots():
				keyIDs = append(keyIDs, keyID)
			default:
				var err error
				lists, err = contracts.appendOwnList(lists, r.segment, key.contract(), keyID)
				r.err = cmp.Or(r.err, err)
			}
		}
	}
	plan := newQueryPlan(keyIDs...)
	plan.filterHash, plan.lists = filter.Hash(), lists
	return plan
}
