package groups

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
)

// The layout of a table. It and the hash functions below are a stored format.
const (
	eventCountSize = 4

	subjectsOffset = common.HashLength
	emittersOffset = subjectsOffset + 16
	cursorOffset   = emittersOffset + 8
	entrySize      = cursorOffset + 8

	maxTableSize = eventCountSize + ledger.MaxBlockEvents/treehash.GroupSize*entrySize
)

// EstimateBytes returns the disk space of the tables of a chain.
func EstimateBytes(blockCount, eventCount uint64) uint64 {
	const recordOffsetSize = 8
	return blockCount*(recordOffsetSize+eventCountSize+entrySize/2) + eventCount*entrySize/treehash.GroupSize
}

// bloomFilter summarizes a set of events.
type bloomFilter struct {
	// subjects has the bits of hashSubject for each subject in any slot.
	subjects [2]uint64
	// emitters has the bits of hashEmitter for each contract and topic 0.
	emitters uint64
}

func hashKey(key *[common.AddressLength]byte) uint64 {
	const multiplier = 0x9e3779b97f4a7c15 // Fibonacci hashing
	hash := binary.BigEndian.Uint64(key[:]) * multiplier
	hash = (hash ^ binary.BigEndian.Uint64(key[common.AddressLength-8:])) * multiplier
	return (hash ^ hash>>32) * multiplier
}

// selectBits returns a word with the three bits that the top 18 bits of hash name.
func selectBits(hash uint64) uint64 { return 1<<(hash>>58) | 1<<(hash>>52%64) | 1<<(hash>>46%64) }

func hashSubject(subject *common.Address) [2]uint64 {
	hash := hashKey((*[common.AddressLength]byte)(subject))
	return [2]uint64{selectBits(hash), selectBits(hash << 18)}
}

func hashEmitter(contract *common.Address, topic0 *common.Hash) uint64 {
	return selectBits(hashKey((*[common.AddressLength]byte)(contract))) | selectBits(hashKey((*[common.AddressLength]byte)(topic0[:])))
}

func (f *bloomFilter) addEvent(event *ledger.Event) {
	if len(event.Topics) == 0 {
		return
	}
	f.emitters |= hashEmitter(&event.Contract, &event.Topics[0])
	matches := claim.AppendMatches(make([]claim.Match, 0, claim.Data7), event)
	for i := range matches {
		bits := hashSubject(&matches[i].Subject)
		f.subjects[0] |= bits[0]
		f.subjects[1] |= bits[1]
	}
}

// Query is a scope, with the Bloom filter bits of its events. It is immutable.
type Query struct {
	scope claim.Scope
	// subjectBits is zero for a scope without a subject.
	subjectBits [2]uint64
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

// mayMatch is false only if the group of entry has no event in the scope.
func (q *Query) mayMatch(entry *[entrySize]byte) bool {
	if q.subjectBits[0]&^binary.BigEndian.Uint64(entry[subjectsOffset:])|q.subjectBits[1]&^binary.BigEndian.Uint64(entry[subjectsOffset+8:]) != 0 {
		return false
	}
	emitters := binary.BigEndian.Uint64(entry[emittersOffset:])
	for _, bits := range q.emitterBits {
		if bits&^emitters == 0 {
			return true
		}
	}
	return false
}

// tableEncoder is the reusable memory of encodeTable.
type tableEncoder struct {
	block   ledger.Block
	tree    merkle.Tree
	cursors []uint64
}

// encodeTable reads the whole block at height, and returns its table in a new buffer.
func (e *tableEncoder) encodeTable(chain Reader, height uint64) (table []byte, err error) {
	if err := chain.ReadBlock(height, &e.block); err != nil {
		return nil, err
	}
	if e.cursors, err = chain.AppendCursors(e.cursors[:0], &e.block); err != nil {
		return nil, err
	}
	e.block.BuildTree(&e.tree)
	events := e.block.Events
	table = binary.BigEndian.AppendUint32(make([]byte, 0, eventCountSize+len(e.cursors)*entrySize), uint32(len(events)))
	for groupIndex, node := range e.tree.GroupNodes() {
		var filter bloomFilter
		for i := groupIndex * treehash.GroupSize; i < min((groupIndex+1)*treehash.GroupSize, len(events)); i++ {
			filter.addEvent(&events[i])
		}
		table = append(table, node[:]...)
		for _, word := range [...]uint64{filter.subjects[0], filter.subjects[1], filter.emitters, e.cursors[groupIndex]} {
			table = binary.BigEndian.AppendUint64(table, word)
		}
	}
	return table, nil
}
