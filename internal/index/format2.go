package index

import (
	"context"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
)

// Format 2 is read only to migrate it. It differs from the current format as follows:
//
//   - An entry of the key table is only the key, and a key's id is its index.
//   - The list of all events of a (topic 0, contract) is in the record of the contract.
//   - A record's header has no group count. Every group but the last has 16 lists, which are not merged. It
//     holds the widths of a key gap and of a count, for each list its key gap and count - 1, and then each postingList.
const format2Version = 2

// format2 is the inputFormat of one segment.
type format2 struct {
	// postingCounts and contractLists have an element for each key id. A key with a subject has no contract list.
	postingCounts []atomic.Uint64
	contractLists []postingGroup
	// scannedCount is the total of postingCounts.
	scannedCount atomic.Uint64
	// movedRecords has for each partition a record for each contract list that moves there. Its offset is the data
	// size plus the key id.
	movedRecords [][]owned[inputRecord]
}

func newFormat2Merger(ctx context.Context, input *segment) (*merger, error) {
	format := &format2{
		postingCounts: make([]atomic.Uint64, input.KeyCount), contractLists: make([]postingGroup, input.KeyCount),
		movedRecords: make([][]owned[inputRecord], 1<<input.partitionBits),
	}
	err := parallel.ForEach(ctx, len(format.movedRecords), func(partitionIndex int) error {
		return format.scanPartition(&segmentReader{segment: input}, uint64(partitionIndex))
	})
	if err != nil {
		return nil, err
	}
	reader := segmentReader{segment: input}
	for keyID, list := range format.contractLists {
		if list.count > 0 {
			// newMerger reads every key again, and returns the error of a corrupt one.
			owner := newHashedAddress(new(readFormat2Key(&reader, uint64(keyID)).deriveOwner()))
			moved := &format.movedRecords[selectPartition(owner.hash, input.partitionBits)]
			*moved = append(*moved, owned[inputRecord]{owner, inputRecord{offset: input.DataSize + uint64(keyID)}})
		}
	}
	return newMerger(format, []*segment{input})
}

// scanPartition adds the lists of one partition to f.postingCounts and f.contractLists.
func (f *format2) scanPartition(reader *segmentReader, partitionIndex uint64) error {
	tally := postingTally{total: &f.scannedCount, limit: reader.Summary.PostingCount}
	defer tally.flush()
	for _, current := range reader.appendRecords(nil, 0, partitionIndex, reader.partitionBits) {
		visitFormat2Record(reader, current.value.offset, func(list postingGroup) {
			tally.add(reader, list.count)
			f.postingCounts[list.firstKeyID].Add(list.count)
			if key := readFormat2Key(reader, list.firstKeyID); key.slots() == claim.NoSlot.Mask() && *key.contract() == *current.owner.address {
				f.contractLists[list.firstKeyID] = list
			}
		})
	}
	return reader.verifyReadPages()
}

func readFormat2Key(reader *segmentReader, keyID uint64) *listKey {
	return (*listKey)(reader.readBytes(reader.KeysOffset+keyID*keySize, keySize))
}

func (f *format2) readKey(reader *segmentReader, keyIndex uint64) tableKey {
	return tableKey{readFormat2Key(reader, keyIndex), f.postingCounts[keyIndex].Load(), uint32(keyIndex)}
}

func (f *format2) listMovedRecords(partitionIndex uint64) []owned[inputRecord] {
	return f.movedRecords[partitionIndex]
}

func (f *format2) appendGroups(groups []inputGroup, input *mergeInput, offset uint64) []inputGroup {
	if keyID := offset - input.DataSize; keyID < input.KeyCount { // scanPartition has refused a slot with such an offset.
		return append(groups, inputGroup{postingGroup: f.contractLists[keyID], input: input})
	}
	visitFormat2Record(&input.segmentReader, offset, func(list postingGroup) {
		if f.contractLists[list.firstKeyID].count == 0 {
			groups = append(groups, inputGroup{postingGroup: list, input: input})
		}
	})
	return groups
}

// visitFormat2Record presents each list of the record at a byte offset as a group of one list.
func visitFormat2Record(reader *segmentReader, offset uint64, visit func(postingGroup)) {
	const groupLength, filterWordsPerGroup = 16, 3
	listCountWidth, offsetWidth := unpackWidths(reader.readBits(offset*8, widthPairSize))
	listCount := min(reader.readBits(offset*8+widthPairSize, listCountWidth), reader.KeyCount)
	layout := record{groupCount: (listCount + groupLength - 1) / groupLength, offsetWidth: offsetWidth}
	if layout.groupCount > 1 {
		layout.filterWordCount = layout.groupCount * filterWordsPerGroup
	}
	layout.locateSections(offset*8+widthPairSize+listCountWidth, reader.keyWidth)
	for groupIndex := uint64(0); groupIndex < layout.groupCount && reader.err == nil; groupIndex++ {
		keyID, position := layout.locateGroup(reader, groupIndex)
		gapWidth, countWidth := unpackWidths(reader.readBits(position, widthPairSize))
		entry, length := position+widthPairSize, min(listCount-groupIndex*groupLength, groupLength)
		start := entry + length*(gapWidth+countWidth)
		for range length {
			keyID += reader.readBits(entry, gapWidth)
			count := reader.readBits(entry+gapWidth, countWidth) + 1
			if keyID >= reader.KeyCount || count > reader.Summary.PostingCount {
				reader.fail("a list's key id or count is out of range")
				return
			}
			visit(postingGroup{start: start, count: count, firstKeyID: keyID})
			keyID, entry, start = keyID+1, entry+gapWidth+countWidth, start+computeListSize(count, reader.heightCount)
		}
	}
}
