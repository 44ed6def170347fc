package groups

import (
	"encoding/binary"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
)

// A table has these sections, with little-endian integers. They and the hash functions of filter.go are a stored format.
//
//	event count u32
//	a subject filter u64 for each eventsPerFilter events
//	an entry for each group
//	treehash.PartialTree.UpperNodes
//	the events root
//
// A proof scans the subject filters, and reads only one entry and one node of each level besides.
const (
	filtersOffset   = 4
	filterSize      = 8
	eventsPerFilter = 4

	// A smaller group needs fewer events read and hashed for a proof, and more disk.
	minGroupSize, maxGroupSize treehash.GroupSize = 2, 8
	// maxStoreBytes leaves room for the index and the headers on a disk of 25 GB, and in as much page cache.
	maxStoreBytes = 12e9

	maxTableSize = filtersOffset + ledger.MaxBlockEvents*(filterSize+entrySize+2*common.HashLength)
)

// entry describes one group: an emitter filter u64, a cursor u64, a pair filter u32, and the result of computeChecksum u32.
type entry [entrySize]byte

const cursorOffset, pairFilterOffset, checksumOffset, entrySize = 8, 16, 20, 24

// computeChecksum covers all that a proof takes from a group and its table. pathSum is the result of treehash.SumPath.
func computeChecksum(eventCount int, pathSum uint64, groupTop *common.Hash) uint32 {
	return uint32(treehash.AddToSum(pathSum+uint64(eventCount), groupTop) >> 32)
}

// SelectGroupSize returns the size of the groups of a new store of about that many blocks and events. If eventCount is 0 because
// it is unknown, the result takes the least disk.
func SelectGroupSize(blockCount, eventCount uint64) treehash.GroupSize {
	size := maxGroupSize
	for eventCount > 0 && size > minGroupSize && estimateBytes(size/2, blockCount, eventCount) <= maxStoreBytes {
		size /= 2
	}
	return size
}

// EstimateBytes returns the disk space of a new store.
func EstimateBytes(blockCount, eventCount uint64) uint64 {
	return estimateBytes(SelectGroupSize(blockCount, eventCount), blockCount, eventCount)
}

func estimateBytes(size treehash.GroupSize, blockCount, eventCount uint64) uint64 {
	const recordOffsetSize, groupBytes = 8, entrySize + 2*common.HashLength
	return blockCount*(recordOffsetSize+filtersOffset+common.HashLength+groupBytes/2) + eventCount*filterSize/eventsPerFilter + eventCount*groupBytes/uint64(size)
}

// table is the sections of a stored or computed table, whose memory it aliases.
type table struct {
	eventCount int
	filters    []byte
	entries    []entry
	upperNodes []common.Hash
}

// locateSections returns the offsets of the entries and of the nodes, and the size of the table.
func locateSections(size treehash.GroupSize, eventCount int) (entriesOffset, nodesOffset, tableSize int) {
	entriesOffset = filtersOffset + (eventCount+eventsPerFilter-1)/eventsPerFilter*filterSize
	nodesOffset = entriesOffset + size.CountGroups(eventCount)*entrySize
	return entriesOffset, nodesOffset, nodesOffset + (size.CountUpperNodes(eventCount)+1)*common.HashLength
}

func (t *table) decodeSections(size treehash.GroupSize, height uint64, encoded []byte) error {
	if len(encoded) >= filtersOffset {
		t.eventCount = int(binary.LittleEndian.Uint32(encoded))
		if entriesOffset, nodesOffset, tableSize := locateSections(size, t.eventCount); len(encoded) == tableSize {
			t.filters = encoded[filtersOffset:entriesOffset]
			t.entries = unsafe.Slice((*entry)(encoded[entriesOffset:]), (nodesOffset-entriesOffset)/entrySize)
			t.upperNodes = unsafe.Slice((*common.Hash)(encoded[nodesOffset:]), (tableSize-nodesOffset)/common.HashLength-1)
			return nil
		}
	}
	return apierror.New(apierror.StorageFailure, "the table of block %d has %d bytes, which does not fit its event count", height, len(encoded))
}

// getRoot returns the events root of a table, or a wrong one if it is truncated.
func getRoot(encoded []byte) common.Hash { return common.BytesToHash(encoded) }

// tableEncoder is the reusable memory of encodeTable.
type tableEncoder struct {
	block   ledger.Block
	tree    merkle.Tree
	cursors []uint64
	matches []claim.Match
}

// encodeTable reads the whole block at height, and returns its table in a new buffer. The caller checks its root.
func (e *tableEncoder) encodeTable(chain Reader, size treehash.GroupSize, height uint64) (encoded []byte, err error) {
	if err := chain.ReadBlock(height, &e.block); err != nil {
		return nil, err
	}
	if e.cursors, err = chain.AppendCursors(e.cursors[:0], &e.block, size); err != nil {
		return nil, err
	}
	e.block.BuildTree(&e.tree)
	events := e.block.Events
	_, _, tableSize := locateSections(size, len(events))
	encoded = make([]byte, tableSize)
	binary.LittleEndian.PutUint32(encoded, uint32(len(events)))
	*(*common.Hash)(encoded[tableSize-common.HashLength:]) = e.tree.Root()
	var sections table
	if err := sections.decodeSections(size, height, encoded); err != nil {
		return nil, err
	}
	copy(sections.upperNodes, e.tree.GetUpperNodes(size))
	for i := range events {
		event, target := &events[i], &sections.entries[i>>size.GetDepth()]
		if len(event.Topics) == 0 {
			continue
		}
		emitter := hashEmitter(&event.Contract, &event.Topics[0])
		setBits(target[:], emitter.selectEmitterBits())
		e.matches = claim.AppendMatches(e.matches[:0], event)
		for j := range e.matches {
			subjectHash := hashKey((*[common.AddressLength]byte)(&e.matches[j].Subject))
			setBits(sections.filters[i/eventsPerFilter*filterSize:], selectSubjectBits(subjectHash))
			setBits(target[pairFilterOffset:], uint64(emitter.selectPairBits(subjectHash)))
		}
	}
	tops := e.tree.GetGroupTops(size)
	for i, cursor := range e.cursors {
		binary.LittleEndian.PutUint64(sections.entries[i][cursorOffset:], cursor)
		binary.LittleEndian.PutUint32(sections.entries[i][checksumOffset:], computeChecksum(len(events), treehash.SumPath(sections.upperNodes, len(tops), i), &tops[i]))
	}
	return encoded, nil
}

func setBits(filter []byte, bits uint64) {
	binary.LittleEndian.PutUint64(filter, binary.LittleEndian.Uint64(filter)|bits)
}
