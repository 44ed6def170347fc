package index

import (
	"encoding/binary"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

const (
	// maxSharedCounts last 2 s at 60,000 claims a second.
	maxSharedCounts = 1 << 17
	sharedSlotBits  = 20
)

// countKey determines the count of a valid scope.
type countKey struct {
	filterHash                common.Hash
	fromHeight, throughHeight uint64
	// generation is that of the Reader's segments. It is positive, so no key equals an unused entry's.
	generation uint64
	subject    common.Address
	hasSubject bool
}

func (k *countKey) setScope(scope *claim.Scope, generation uint64) {
	k.filterHash, k.fromHeight, k.throughHeight, k.generation = scope.Filter.Hash(), scope.FromHeight, scope.ThroughHeight, generation
	if k.subject, k.hasSubject = (common.Address{}), scope.Subject != nil; k.hasSubject {
		k.subject = *scope.Subject
	}
}

func (k *countKey) selectSlot() uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := segment.HashAddress(&k.subject) ^ binary.LittleEndian.Uint64(k.filterHash[:])
	return ((hash^k.fromHeight)*multiplier ^ k.throughHeight) * multiplier >> (64 - sharedSlotBits)
}

// sharedCounts has recent counts from verified pages. Watchers ask about claims in the order of their seals, so the entries are a
// ring in the order of their first request, which later requests read sequentially. A slot holds the index of the latest entry
// with its hash. Keys are compared in full, so a collision or an overwritten entry costs only a count.
type sharedCounts struct {
	mutex   sync.RWMutex
	entries [maxSharedCounts]struct {
		key   countKey
		count uint64
	}
	nextIndex uint32
	slots     [1 << sharedSlotBits]uint32
}

// countSharing is countStages with r.getSharedCounts. The caller holds r.mutex.
func (r *Reader) countSharing(scopes []claim.Scope, results []CountResult) {
	shared := r.getSharedCounts()
	var key countKey
	var missedIndexes []int
	var missedScopes []claim.Scope
	shared.mutex.RLock()
	for i := range scopes {
		if r.startResult(&scopes[i], &results[i]); results[i].Err != nil {
			continue
		}
		key.setScope(&scopes[i], r.generation)
		if entry := &shared.entries[shared.slots[key.selectSlot()]]; entry.key == key {
			results[i].Count = entry.count
		} else {
			missedIndexes, missedScopes = append(missedIndexes, i), append(missedScopes, scopes[i])
		}
	}
	shared.mutex.RUnlock()
	if len(missedScopes) == 0 {
		return
	}
	missedResults := make([]CountResult, len(missedScopes))
	r.countStages(missedScopes, missedResults, sharing{})
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	for i, result := range missedResults {
		if results[missedIndexes[i]] = result; result.Err == nil {
			entry := &shared.entries[shared.nextIndex]
			entry.key.setScope(&missedScopes[i], r.generation)
			entry.count, shared.slots[entry.key.selectSlot()] = result.Count, shared.nextIndex
			shared.nextIndex = (shared.nextIndex + 1) % maxSharedCounts
		}
	}
}
