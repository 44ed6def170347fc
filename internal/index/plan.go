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
	// signature is the union of the signatures of keys.
	signature uint64
	// keys are the keys whose lists the filter selects, in ascending order of id.
	keys []plannedKey
}

type plannedKey struct {
	id        uint64
	signature uint64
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
	for _, group := range filter.Groups() {
		prefix := newListKey(&group.Topic0, &group.Contract)
		for keyID := r.searchKeys(&prefix); keyID < r.KeyCount; keyID++ {
			entry, signature := r.readKey(keyID)
			if [keyPrefixSize]byte(entry.key[:]) != [keyPrefixSize]byte(prefix[:]) {
				break
			}
			if entry.key.slots()&group.Slots != 0 {
				plan.keys = append(plan.keys, plannedKey{keyID, signature})
				plan.signature |= signature
			}
		}
	}
	slices.SortFunc(plan.keys, func(left, right plannedKey) int { return cmp.Compare(left.id, right.id) })
	return plan
}
