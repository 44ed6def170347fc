package encode

import (
	"context"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// Format 2 is read only to migrate it. It differs from the current format as follows:
//
//   - An entry of the key table is only the key, and a key's id is its index.
//   - The list of all events of a (topic 0, contract) is in the record of the contract.
//   - A record's header has no group count. Every group but the last has 16 lists, which are not merged. It
//     holds the widths of a key gap and of a count, for each list its key gap and count - 1, and then each PostingList.

// format2 is the inputFormat of one segment.
type format2 struct {
	// postingCounts and contractLists have an element for each key id. A key with a subject has no contract list.
	postingCounts []atomic.Uint64
	contractLists []segment.PostingGroup
	// scannedCount is the total of postingCounts.
	scannedCount atomic.Uint64
	// movedRecords has for each partition a record for each contract list that moves there. Its offset is the data
	// size plus the key id.
	movedRecords [][]owned[inputRecord]
}

// NewFormat2Merger returns a merger that rewrites input, of format 2, in the current format.
func NewFormat2Merger(ctx context.Context, input *segment.Segment) (*Merger, error) {
	format := &format2{
		postingCounts: make([]atomic.Uint64, input.KeyCount), contractLists: make([]segment.PostingGroup, input.KeyCount),
		movedRecords: make([][]owned[inputRecord], 1<<input.PartitionBits),
	}
	err := parallel.ForEach(ctx, len(format.movedRecords), func(partitionIndex int) error {
		return segment.CatchPageFaults(func() error { return format.scanPartition(&segment.Reader{Segment: input}, uint64(partitionIndex)) }, input)
	})
	if err != nil {
		return nil, err
	}
	reader := segment.Reader{Segment: input}
	for keyID, list := range format.contractLists {
		if list.Count > 0 {
			// NewMerger reads every key again, and returns the error of a corrupt one.
			owner := segment.NewHashedAddress(new(readFormat2Key(&reader, uint64(keyID)).DeriveOwner()))
			moved := &format.movedRecords[segment.SelectPartition(owner.Hash, input.PartitionBits)]
			*moved = append(*moved, owned[inputRecord]{owner, inputRecord{offset: input.DataSize + uint64(keyID)}})
		}
	}
	return newFormatMerger(format, []*segment.Segment{input})
}

// scanPartition adds the lists of one partition to f.postingCounts and f.contractLists.
func (f *format2) scanPartition(reader *segment.Reader, partitionIndex uint64) error {
	tally := postingTally{total: &f.scannedCount, limit: reader.Summary.PostingCount}
	defer tally.flushPostings()
	for _, current := range appendRecords(reader, nil, 0, partitionIndex, reader.PartitionBits) {
		visitFormat2Record(reader, current.value.offset, func(list segment.PostingGroup) {
			tally.addPostings(reader, list.Count)
			f.postingCounts[list.FirstKeyID].Add(list.Count)
			if key := readFormat2Key(reader, list.FirstKeyID); key.GetSlots() == claim.NoSlot.Mask() && *key.GetContract() == *current.owner.Address {
				f.contractLists[list.FirstKeyID] = list
			}
		})
	}
	return reader.VerifyReadPages()
}

func readFormat2Key(reader *segment.Reader, keyID uint64) *segment.ListKey {
	return (*segment.ListKey)(reader.ReadBytes(reader.KeysOffset+keyID*segment.KeySize, segment.KeySize))
}

func (f *format2) readKey(reader *segment.Reader, keyIndex uint64) segment.TableKey {
	return segment.TableKey{ListKey: readFormat2Key(reader, keyIndex), PostingCount: f.postingCounts[keyIndex].Load(), KeyID: uint32(keyIndex)}
}

func (f *format2) listMovedRecords(partitionIndex uint64) []owned[inputRecord] {
	return f.movedRecords[partitionIndex]
}

func (f *format2) appendGroups(groups []inputGroup, input *mergeInput, offset uint64) []inputGroup {
	if keyID := offset - input.DataSize; keyID < input.KeyCount { // scanPartition has refused a slot with such an offset.
		return append(groups, inputGroup{PostingGroup: f.contractLists[keyID], input: input})
	}
	visitFormat2Record(&input.Reader, offset, func(list segment.PostingGroup) {
		if f.contractLists[list.FirstKeyID].Count == 0 {
			groups = append(groups, inputGroup{PostingGroup: list, input: input})
		}
	})
	return groups
}

// visitFormat2Record presents each list of the record at a byte offset as a group of one list.
func visitFormat2Record(reader *segment.Reader, offset uint64, visit func(segment.PostingGroup)) {
	const groupLength, filterWordsPerGroup = 16, 3
	listCountWidth, offsetWidth := segment.UnpackWidths(reader.ReadBits(offset*8, segment.WidthPairSize))
	listCount := min(reader.ReadBits(offset*8+segment.WidthPairSize, listCountWidth), reader.KeyCount)
	layout := segment.Record{GroupCount: (listCount + groupLength - 1) / groupLength, OffsetWidth: offsetWidth}
	if layout.GroupCount > 1 {
		layout.FilterWordCount = layout.GroupCount * filterWordsPerGroup
	}
	layout.LocateSections(offset*8+segment.WidthPairSize+listCountWidth, reader.KeyWidth)
	for groupIndex := uint64(0); groupIndex < layout.GroupCount && reader.Err == nil; groupIndex++ {
		keyID, position := layout.LocateGroup(reader, groupIndex)
		gapWidth, countWidth := segment.UnpackWidths(reader.ReadBits(position, segment.WidthPairSize))
		entry, length := position+segment.WidthPairSize, min(listCount-groupIndex*groupLength, groupLength)
		start := entry + length*(gapWidth+countWidth)
		for range length {
			keyID += reader.ReadBits(entry, gapWidth)
			count := reader.ReadBits(entry+gapWidth, countWidth) + 1
			if keyID >= reader.KeyCount || count > reader.Summary.PostingCount {
				reader.Fail("a list's key id or count is out of range")
				return
			}
			visit(segment.PostingGroup{Start: start, Count: count, FirstKeyID: keyID})
			keyID, entry, start = keyID+1, entry+gapWidth+countWidth, start+segment.ComputeListSize(count, reader.HeightCount)
		}
	}
}
