package groups

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
)

// A filter is a Bloom filter of one word. A subject filter has the bits of hashSubject for each subject in any slot of its events,
// and an emitter filter those of hashEmitter for each contract and topic 0.

func hashKey(key *[common.AddressLength]byte) uint64 {
	const multiplier = 0x9e3779b97f4a7c15 // Fibonacci hashing
	hash := binary.BigEndian.Uint64(key[:]) * multiplier
	hash = (hash ^ binary.BigEndian.Uint64(key[common.AddressLength-8:])) * multiplier
	return (hash ^ hash>>32) * multiplier
}

// selectBits returns a word with the three bits that the top 18 bits of hash name.
func selectBits(hash uint64) uint64 { return 1<<(hash>>58) | 1<<(hash>>52%64) | 1<<(hash>>46%64) }

func hashSubject(subject *common.Address) uint64 {
	hash := hashKey((*[common.AddressLength]byte)(subject))
	return selectBits(hash) | selectBits(hash<<18)
}

func hashEmitter(contract *common.Address, topic0 *common.Hash) uint64 {
	return selectBits(hashKey((*[common.AddressLength]byte)(contract))) | selectBits(hashKey((*[common.AddressLength]byte)(topic0[:])))
}

// Query is a scope, with the filter bits of its events. It is immutable.
type Query struct {
	scope claim.Scope
	// subjectBits is zero for a scope without a subject.
	subjectBits uint64
	// emitterBits has an element for each contract and topic 0.
	emitterBits []uint64
}

// NewQuery returns the query for a valid scope.
func NewQuery(scope claim.Scope) *Query {
	termGroups := scope.Filter.Groups()
	query := &Query{scope: scope, emitterBits: make([]uint64, len(termGroups))}
	if scope.Subject != nil {
		query.subjectBits = hashSubject(scope.Subject)
	}
	for i := range termGroups {
		query.emitterBits[i] = hashEmitter(&termGroups[i].Contract, &termGroups[i].Topic0)
	}
	return query
}

// appendCandidates appends the groups of the block at height that may have the query's subject within its range.
func (q *Query) appendCandidates(dst []Location, size treehash.GroupSize, height uint64, filters []byte) []Location {
	previous := -1
	for offset := 0; offset+filterSize <= len(filters); offset += filterSize {
		if q.subjectBits&^binary.LittleEndian.Uint64(filters[offset:]) != 0 {
			continue
		}
		firstLogIndex := offset / filterSize * eventsPerFilter &^ int(size-1)
		if firstLogIndex != previous && q.overlapsGroup(height, uint32(firstLogIndex), uint32(firstLogIndex)+uint32(size)) {
			dst, previous = append(dst, Location{Height: height, FirstLogIndex: firstLogIndex, Size: size}), firstLogIndex
		}
	}
	return dst
}

// overlapsGroup reports whether the query's range has a part of a group, in a block of the query.
func (q *Query) overlapsGroup(height uint64, firstLogIndex, endLogIndex uint32) bool {
	scope := &q.scope
	return (height != scope.FromHeight || endLogIndex > scope.FromLogIndex) &&
		(height != scope.ThroughHeight || scope.EndLogIndex == 0 || firstLogIndex < scope.EndLogIndex)
}

// mayHaveEmitter is false only if the group of filter has no event of the query's contracts and topics.
func (q *Query) mayHaveEmitter(filter uint64) bool {
	for _, bits := range q.emitterBits {
		if bits&^filter == 0 {
			return true
		}
	}
	return false
}
