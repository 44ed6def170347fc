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

// queryPlan is a filter resolved against the key table of one segment. It is immutable.
type queryPlan struct {
	filterHash common.Hash
	// keys are the keys that a filter with slots selects, in ascending order of id.
	keys []keyProbe
	// lists are the lists that a filter without slots selects.
	lists []selectedList
}

// planCache is a lock-free, set-associative cache with random replacement. A hit writes no shared memory, so the
// watchers of one process do not contend.
type planCache [planCacheSets][planCacheWays]atomic.Pointer[queryPlan]

func (r *segmentReader) getPlan(filter *claim.Filter) *queryPlan {
	filterHash := filter.Hash()
	set := &r.plans[binary.LittleEndian.Uint64(filterHash[:])%planCacheSets]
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
	plan := &queryPlan{filterHash: filter.Hash()}
	var contracts searcher
	contracts.begin(r.segment)
	for _, group := range filter.Groups() {
		prefix := newListKey(&group.Topic0, &group.Contract)
		for keyID := r.searchKeys(&prefix); keyID < r.KeyCount; keyID++ {
			key := r.readKey(keyID)
			if [keyPrefixSize]byte(key[:]) != [keyPrefixSize]byte(prefix[:]) {
				break
			}
			switch {
			case key.slots()&group.Slots == 0:
			case filter.HasSlots():
				plan.keys = append(plan.keys, newKeyProbe(keyID))
			default:
				contracts.addLookup(0, newHashedAddress(key.contract()), []keyProbe{newKeyProbe(keyID)})
			}
		}
	}
	contracts.runLookups()
	plan.lists, r.err = contracts.lists, cmp.Or(r.err, contracts.err)
	slices.SortFunc(plan.keys, func(left, right keyProbe) int { return cmp.Compare(left.id, right.id) })
	return plan
}
