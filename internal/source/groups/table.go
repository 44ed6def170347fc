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
//	the events root
//	event count u32
//	a subject filter u64 for each eventsPerFilter events
//	an entry for each group
//	treehash.PartialTree.Differences
//
// A proof scans the subject filters, and reads only one entry and one difference of each level besides.
const (
	eventCountOffset = common.HashLength
	filtersOffset    = eventCountOffset + 4
	filterSize       = 8
	eventsPerFilter  = 4

	// A smaller group needs fewer events read and hashed for a proof, and more disk.
	minGroupSize, maxGroupSize treehash.GroupSize = 1, 4
	// maxStoreBytes leaves room for the index and the headers on a disk of 25 GB, and in as much page cache.
	maxStoreBytes = 12e9

	groupBytes   = entrySize + common.HashLength
	maxTableSize = filtersOffset + ledger.MaxBlockEvents*(filterSize+groupBytes)
)

type subjectFilter [filterSize]byte

// entry describes one group: a group filter u64 and a cursor u64.
type entry [entrySize]byte

const cursorOffset, entrySize = 8, 16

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
	const recordOffsetSize = 8
	// A table has a difference fewer than groups, and its last group is half empty.
	return blockCount*(recordOffsetSize+filtersOffset+groupBytes/2-common.HashLength) + eventCount*filterSize/eventsPerFilter + eventCount*groupBytes/uint64(size)
}

// table is the sections of a stored or computed table, whose memory it aliases.
type table struct {
	root        *common.Hash
	eventCount  int
	filters     []subjectFilter
	entries     []entry
	differences []common.Hash
}

// locateSections returns the offsets of the entries and of the differences, and the size of the table.
func locateSections(size treehash.GroupSize, eventCount int) (entriesOffset, differencesOffset, tableSize int) {
	groupCount := size.CountGroups(eventCount)
	entriesOffset = filtersOffset + (eventCount+eventsPerFilter-1)/eventsPerFilter*filterSize
	differencesOffset = entriesOffset + groupCount*entrySize
	return entriesOffset, differencesOffset, differencesOffset + max(groupCount-1, 0)*common.HashLength
}

func (t *table) decodeSections(size treehash.GroupSize, height uint64, encoded []byte) error {
	if len(encoded) >= filtersOffset {
		t.root, t.eventCount = (*common.Hash)(encoded), int(binary.LittleEndian.Uint32(encoded[eventCountOffset:]))
		if entriesOffset, differencesOffset, tableSize := locateSections(size, t.eventCount); len(encoded) == tableSize {
			t.filters = castSection[subjectFilter](encoded[filtersOffset:entriesOffset])
			t.entries, t.differences = castSection[entry](encoded[entriesOffset:differencesOffset]), castSection[common.Hash](encoded[differencesOffset:])
			return nil
		}
	}
	return apierror.New(apierror.StorageFailure, "the table of block %d has %d bytes, which does not fit its event count", height, len(encoded))
}

func castSection[Element subjectFilter | entry | common.Hash](section []byte) []Element {
	var element Element
	if len(section) == 0 {
		return nil
	}
	return unsafe.Slice((*Element)(unsafe.Pointer(&section[0])), len(section)/len(element))
}

// getRoot returns the events root of a table, or a wrong one if it is truncated.
func getRoot(encoded []byte) common.Hash {
	return common.BytesToHash(encoded[:min(len(encoded), common.HashLength)])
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
	_, _, tableSize := locateSections(size, len(events))
	encoded = make([]byte, tableSize)
	*(*common.Hash)(encoded) = e.tree.Root()
	binary.LittleEndian.PutUint32(encoded[eventCountOffset:], uint32(len(events)))
	var sections table
	if err := sections.decodeSections(size, height, encoded); err != nil {
		return nil, err
	}
	e.tree.AppendDifferences(sections.differences[:0], size)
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
			setBits(sections.filters[i/eventsPerFilter][:], selectSubjectBits(subjectHash))
			setBits(target[:], emitter.selectPairBits(subjectHash))
		}
	}
	for i, cursor := range e.cursors {
		binary.LittleEndian.PutUint64(sections.entries[i][cursorOffset:], cursor)
	}
	return encoded, nil
}

func setBits(filter []byte, bits uint64) {
	binary.LittleEndian.PutUint64(filter, binary.LittleEndian.Uint64(filter)|bits)
}
