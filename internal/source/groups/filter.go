package groups

import (
	"encoding/binary"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/ledger"
)

// A filter is a Bloom filter of one word. A subject filter has bits for each subject in any slot of its events. A group filter has
// emitter bits in its high half for each contract with its topic 0, and pair bits in its low half for each subject with those of its event.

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

// emitterHash identifies a contract with a topic 0.
type emitterHash uint64

func hashEmitter(contract *common.Address, topic0 *common.Hash) emitterHash {
	return emitterHash(hashKey((*[common.AddressLength]byte)(contract)) ^ bits.RotateLeft64(hashKey((*[common.AddressLength]byte)(topic0[:])), 1))
}

func (h emitterHash) selectEmitterBits() uint64 {
	return (1<<(h>>59) | 1<<(h>>54%32) | 1<<(h>>49%32) | 1<<(h>>44%32)) << 32
}

func (h emitterHash) selectPairBits(subjectHash uint64) uint64 {
	hash := uint64(h)<<20 ^ subjectHash<<36
	return 1<<(hash>>59) | 1<<(hash>>54%32) | 1<<(hash>>49%32)
}

// Query is a scope, with the filter bits of its events. It is immutable.
type Query struct {
	scope claim.Scope
	// subjectBits is zero for a scope without a subject.
	subjectBits uint64
	// groupBits has the bits of a group filter for each contract and topic 0.
	groupBits []uint64
	// subjectEnd is the last 8 bytes of the subject. topicOffsets and dataOffsets have where they can be, from the first topic or data word.
	subjectEnd                uint64
	topicOffsets, dataOffsets []int
}

// NewQuery returns the query for a valid scope.
func NewQuery(scope claim.Scope) *Query {
	termGroups := scope.Filter.Groups()
	query := &Query{scope: scope, groupBits: make([]uint64, len(termGroups))}
	var subjectHash uint64
	if scope.Subject != nil {
		subjectHash = hashKey((*[common.AddressLength]byte)(scope.Subject))
		query.subjectBits, query.subjectEnd = selectSubjectBits(subjectHash), binary.LittleEndian.Uint64(scope.Subject[common.AddressLength-8:])
	}
	var slots claim.SlotMask
	for i := range termGroups {
		slots |= termGroups[i].Slots
		emitter := hashEmitter(&termGroups[i].Contract, &termGroups[i].Topic0)
		if query.groupBits[i] = emitter.selectEmitterBits(); scope.Subject != nil {
			query.groupBits[i] |= emitter.selectPairBits(subjectHash)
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
func (q *Query) findFilter(filters []subjectFilter, firstIndex int) int {
	subjectBits := q.subjectBits
	for i := uint(firstIndex); i < uint(len(filters)); i++ {
		if subjectBits&^binary.LittleEndian.Uint64(filters[i][:]) == 0 {
			return int(i)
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
	filter := binary.LittleEndian.Uint64(group[:])
	for _, groupBits := range q.groupBits {
		if groupBits&^filter == 0 {
			return true
		}
	}
	return false
}
