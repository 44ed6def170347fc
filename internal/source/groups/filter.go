package groups

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/ledger"
)

// A filter is a Bloom filter of one word. A subject filter has bits for each subject in any slot of its events, an emitter filter
// for each contract and topic 0, and a pair filter for each subject with the contract and topic 0 of its event.

func hashKey(key *[common.AddressLength]byte) uint64 {
	const multiplier = 0x9e3779b97f4a7c15 // Fibonacci hashing
	hash := binary.BigEndian.Uint64(key[:]) * multiplier
	hash = (hash ^ binary.BigEndian.Uint64(key[common.AddressLength-8:])) * multiplier
	return (hash ^ hash>>32) * multiplier
}

// selectBits returns a word with the three bits that the top 18 bits of hash name.
func selectBits(hash uint64) uint64 { return 1<<(hash>>58) | 1<<(hash>>52%64) | 1<<(hash>>46%64) }

func selectSubjectBits(subjectHash uint64) uint64 {
	return selectBits(subjectHash) | selectBits(subjectHash<<18)
}

// emitterHashes has the results of hashKey for a contract and a topic 0.
type emitterHashes struct{ contract, topic0 uint64 }

func hashEmitter(contract *common.Address, topic0 *common.Hash) emitterHashes {
	return emitterHashes{hashKey((*[common.AddressLength]byte)(contract)), hashKey((*[common.AddressLength]byte)(topic0[:]))}
}

func (h emitterHashes) selectEmitterBits() uint64 {
	return selectBits(h.contract) | selectBits(h.topic0)
}

func (h emitterHashes) selectPairBits(subjectHash uint64) uint32 {
	hash := h.contract ^ h.topic0<<10 ^ subjectHash<<36
	return 1<<(hash>>59) | 1<<(hash>>54%32)
}

// Query is a scope, with the filter bits of its events. It is immutable.
type Query struct {
	scope claim.Scope
	// subjectBits and each pairBits are zero for a scope without a subject.
	subjectBits uint64
	// emitters has an element for each contract and topic 0.
	emitters []queryEmitter
	// subjectEnd is the last 8 bytes of the subject. topicOffsets and dataOffsets have where they can be, from the first topic or data word.
	subjectEnd                uint64
	topicOffsets, dataOffsets []int
}

type queryEmitter struct {
	emitterBits uint64
	pairBits    uint32
}

// NewQuery returns the query for a valid scope.
func NewQuery(scope claim.Scope) *Query {
	termGroups := scope.Filter.Groups()
	query := &Query{scope: scope, emitters: make([]queryEmitter, len(termGroups))}
	var subjectHash uint64
	if scope.Subject != nil {
		subjectHash = hashKey((*[common.AddressLength]byte)(scope.Subject))
		query.subjectBits, query.subjectEnd = selectSubjectBits(subjectHash), binary.LittleEndian.Uint64(scope.Subject[common.AddressLength-8:])
	}
	var slots claim.SlotMask
	for i := range termGroups {
		slots |= termGroups[i].Slots
		emitter := hashEmitter(&termGroups[i].Contract, &termGroups[i].Topic0)
		if query.emitters[i].emitterBits = emitter.selectEmitterBits(); scope.Subject != nil {
			query.emitters[i].pairBits = emitter.selectPairBits(subjectHash)
		}
	}
	for slot := range slots.All() {
		if slot < claim.Data0 {
			query.topicOffsets = append(query.topicOffsets, int(slot+1)*common.HashLength-8)
		} else {
			query.dataOffsets = append(query.dataOffsets, int(slot-claim.Data0+1)*common.HashLength-8)
		}
	}
	return query
}

// mayMatchEvent is false only if the event at the start of packed lacks the query's subject in all slots of its filter. It may read
// a later event instead of a slot that this one lacks, which saves branches that depend on the event.
func (q *Query) mayMatchEvent(packed []byte) bool {
	if q.scope.Subject == nil || len(packed) < ledger.MinPackedEventSize {
		return true
	}
	hasSubject := func(start int, offsets []int) bool {
		for _, offset := range offsets {
			if offset += start; offset+8 <= len(packed) && binary.LittleEndian.Uint64(packed[offset:]) == q.subjectEnd {
				return true
			}
		}
		return false
	}
	return hasSubject(ledger.MinPackedEventSize, q.topicOffsets) ||
		hasSubject(ledger.MinPackedEventSize+int(packed[ledger.TopicCountOffset])*common.HashLength, q.dataOffsets)
}

// appendCandidates appends the groups of a block that may have the query's subject within its range.
func (q *Query) appendCandidates(dst []candidate, size treehash.GroupSize, blockIndex int, height uint64, searched *table) []candidate {
	depth, nextGroup := size.GetDepth(), 0
	for filterIndex := q.findFilter(searched.filters, 0); filterIndex >= 0; filterIndex = q.findFilter(searched.filters, filterIndex+1) {
		endGroup := min(size.CountGroups((filterIndex+1)*eventsPerFilter), len(searched.entries))
		for nextGroup = max(nextGroup, filterIndex*eventsPerFilter>>depth); nextGroup < endGroup; nextGroup++ {
			if q.overlapsGroup(height, uint32(nextGroup<<depth), uint32((nextGroup+1)<<depth)) {
				dst = append(dst, candidate{blockIndex: blockIndex, groupIndex: nextGroup})
			}
		}
	}
	return dst
}

// findFilter returns the index of the first subject filter from firstIndex that has the query's bits, or -1.
func (q *Query) findFilter(filters []byte, firstIndex int) int {
	bits := q.subjectBits
	for unread := filters[firstIndex*filterSize:]; len(unread) >= filterSize; unread = unread[filterSize:] {
		if bits&^binary.LittleEndian.Uint64(unread) == 0 {
			return (len(filters) - len(unread)) / filterSize
		}
	}
	return -1
}

// overlapsGroup reports whether the query's range has a part of a group, in a block of the query.
func (q *Query) overlapsGroup(height uint64, firstLogIndex, endLogIndex uint32) bool {
	scope := &q.scope
	return (height != scope.FromHeight || endLogIndex > scope.FromLogIndex) &&
		(height != scope.ThroughHeight || scope.EndLogIndex == 0 || firstLogIndex < scope.EndLogIndex)
}

// mayMatchGroup is false only if the group has no event with one of the query's contracts and topics, and with its subject.
func (q *Query) mayMatchGroup(group *entry) bool {
	emitterFilter, pairFilter := binary.LittleEndian.Uint64(group[:]), binary.LittleEndian.Uint32(group[pairFilterOffset:])
	for _, emitter := range q.emitters {
		if emitter.emitterBits&^emitterFilter|uint64(emitter.pairBits&^pairFilter) == 0 {
			return true
		}
	}
	return false
}
