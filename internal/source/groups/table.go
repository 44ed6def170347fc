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
//	event count u32, events root
//	a subject filter u64 for each eventsPerFilter events
//	for each group: an emitter filter u64 and a cursor u64
//	treehash.PartialTree.UpperNodes
//
// A proof scans the subject filters, and reads only one entry and one node of each level besides.
const (
	rootOffset      = 4
	filtersOffset   = rootOffset + common.HashLength
	filterSize      = 8
	eventsPerFilter = 4
	entrySize       = 16

	// The group sizes. A smaller group needs fewer events read and hashed for a proof, and more disk.
	smallGroupSize, largeGroupSize treehash.GroupSize = eventsPerFilter, 2 * eventsPerFilter
	// maxSmallGroupBytes leaves room for the index and the headers on a disk of 25 GB, and in as much page cache.
	maxSmallGroupBytes = 12e9

	maxTableSize = filtersOffset + ledger.MaxBlockEvents*common.HashLength
)

// SelectGroupSize returns the size of the groups of a new store of about that many blocks and events. If eventCount is 0 because
// it is unknown, the result takes the least disk.
func SelectGroupSize(blockCount, eventCount uint64) treehash.GroupSize {
	if eventCount == 0 || estimateBytes(smallGroupSize, blockCount, eventCount) > maxSmallGroupBytes {
		return largeGroupSize
	}
	return smallGroupSize
}

// EstimateBytes returns the disk space of a new store.
func EstimateBytes(blockCount, eventCount uint64) uint64 {
	return estimateBytes(SelectGroupSize(blockCount, eventCount), blockCount, eventCount)
}

func estimateBytes(size treehash.GroupSize, blockCount, eventCount uint64) uint64 {
	const recordOffsetSize, groupBytes = 8, entrySize + 2*common.HashLength
	return blockCount*(recordOffsetSize+filtersOffset+groupBytes/2) + eventCount*filterSize/eventsPerFilter + eventCount*groupBytes/uint64(size)
}

// table is the sections of a stored or computed table, whose memory it aliases.
type table struct {
	eventCount       int
	root             *common.Hash
	filters, entries []byte
	upperNodes       []common.Hash
}

// locateSections returns the offsets of the entries and of the nodes, and the size of the table.
func locateSections(size treehash.GroupSize, eventCount int) (entriesOffset, nodesOffset, tableSize int) {
	entriesOffset = filtersOffset + (eventCount+eventsPerFilter-1)/eventsPerFilter*filterSize
	nodesOffset = entriesOffset + size.CountGroups(eventCount)*entrySize
	return entriesOffset, nodesOffset, nodesOffset + size.CountUpperNodes(eventCount)*common.HashLength
}

func (t *table) decodeSections(size treehash.GroupSize, height uint64, encoded []byte) error {
	if len(encoded) >= filtersOffset {
		t.eventCount = int(binary.LittleEndian.Uint32(encoded))
		if entriesOffset, nodesOffset, tableSize := locateSections(size, t.eventCount); len(encoded) == tableSize {
			t.root, t.filters, t.entries = (*common.Hash)(encoded[rootOffset:]), encoded[filtersOffset:entriesOffset], encoded[entriesOffset:nodesOffset]
			if t.upperNodes = nil; nodesOffset < tableSize {
				t.upperNodes = unsafe.Slice((*common.Hash)(encoded[nodesOffset:]), (tableSize-nodesOffset)/common.HashLength)
			}
			return nil
		}
	}
	return apierror.New(apierror.StorageFailure, "the table of block %d has %d bytes, which does not fit its event count", height, len(encoded))
}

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
	entriesOffset, nodesOffset, tableSize := locateSections(size, len(events))
	encoded = make([]byte, nodesOffset, tableSize)
	binary.LittleEndian.PutUint32(encoded, uint32(len(events)))
	*(*common.Hash)(encoded[rootOffset:]) = e.tree.Root()
	for i := range events {
		event := &events[i]
		if len(event.Topics) == 0 {
			continue
		}
		setBits(encoded[entriesOffset+i>>size.GetDepth()*entrySize:], hashEmitter(&event.Contract, &event.Topics[0]))
		e.matches = claim.AppendMatches(e.matches[:0], event)
		for j := range e.matches {
			setBits(encoded[filtersOffset+i/eventsPerFilter*filterSize:], hashSubject(&e.matches[j].Subject))
		}
	}
	for groupIndex, cursor := range e.cursors {
		binary.LittleEndian.PutUint64(encoded[entriesOffset+groupIndex*entrySize+filterSize:], cursor)
	}
	for _, node := range e.tree.GetUpperNodes(size) {
		encoded = append(encoded, node[:]...)
	}
	return encoded, nil
}

func setBits(filter []byte, bits uint64) {
	binary.LittleEndian.PutUint64(filter, binary.LittleEndian.Uint64(filter)|bits)
}
